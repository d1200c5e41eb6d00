# After a full disk, a torn line in the log of writes hid the next one

**Found by** an independent test of the gateway, by a model.

**How it showed.** The log's volume filled, and was freed. The failed append had left a part of a line, and the next write's line was joined to it. `jq` stopped there.

**Cause.** The gateway never looked at how the file ended.

**Fix.** Before it appends, the gateway cuts off an unended line that begins as its own do. No write was sent on the strength of such a line. Other text is kept, and gets a line break.

The feed cures the same fault by beginning a new line. That was our first thought here, but it leaves a line that is not JSON, and the manual's `jq` stops at that too.
Cutting is unsafe while another gateway appends to the same file, so it happens under a lock of the file. Where there are no locks, or the file is append-only, the gateway begins a new line.

**The same mistake elsewhere.** The feed now finds its unended line with the same function, `files.UnendedLine`.

**Test.** `TestTheLogHasOnlyWholeLinesWhateverWasLeftInItsFile` tests the new type, so it cannot run on 0.4.0. The script `sdk4-write-log-torn-line` fails there, and CI runs it.

**Cost.** A few system calls for each sync.
