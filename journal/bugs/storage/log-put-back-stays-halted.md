# One start without its log made a disk untrusted for good

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `*.log` was renamed on two stopped nodes of three, and they were started once. Putting every byte back cured nothing. With `*.base`, the start erased the log.

**Cause.** `Open` salvaged a damaged log at once. That wrote both bases past the missing frames, and erased the frames that no base led to. Nothing needed that yet.

**Fix.** The salvage waits for the first write or the first new base, as it did for a gap. A node that no leader feeds makes neither.

**Wrong guesses.** We first meant to treat a missing file as a gap. But a node gives a gap up only once it has seen the others commit, which an idle ledger never shows.

**Test.** `TestFilesThatAreMissingAtOneStartCanBePutBack`. On real processes we moved all three logs just after a write. That halted; with the logs back, the write was there and writes went on.

**Cost.** None.

**A hole in the fix.** [A base that was put back while the node ran was displaced](base-put-back-displaced.md).

**Without the fix.** A review by another model took it out, and the test failed. It also failed if a damaged ledger put its files back, or saved its window. It passed if the check of the log rewrote the bases, and now compares the files.
