# An archive file that was put back over a whole one destroyed later entries

**Found by** an independent test of [the fix for files that are put back](archive-put-back-stays-lost.md), by a model.

**How it showed.** The archive files were moved away on every running node. Each stored them again from memory, and wrote on. Moving the old files back over those destroyed the later entries on every node, with their receipts: 3 runs of 3.
In two of them the old file's own entries were called lost too.

**Causes.** Remnants were kept only beside a hole, and memory, a peer or an export can close that while the missing file is still to come back. And the index [no longer led to the old file's records](archive-put-back-without-index.md).

**What did not work.** At first only the manual was corrected. We thought that a fix needed two copies of every file for ever. But later entries go only into the newest file, and the node can see that it is missing.

**Fix.** The node then leaves an empty file, `P.missed`, beside the log. While that is there, the file's further entries also go into remnants, and those stay.
A random walk of moves, kills, fills and returns then still lost entries in 34 seeds of 1,500. After a kill the base may know nothing of the newest file. Its index now gives it away, which left 19.

**Tests.** `TestAFileThatIsPutBackOverAWholeStandInCostsNoLaterEntry`, `TestAFileThatTheBaseKnowsNothingOfCanBePutBack`, and `TestCrashBesideAStandIn`, which cuts the power at every disk operation.
The tester's script holds in 3 runs of 3, and so does its control. `TestAnArchiveFileThatIsPutBackCostsNoLaterEntry` now removes the note before it demands that no remnant is left.

**Cost.** Each time that a node's newest archive file goes missing, up to 262,144 entries are written twice, and stay twice until the operator removes the note. Release 0.2.0 ignores the note, and keeps no such copies.

## Still open, as `old-copy-over-archive-file`

A copy of an archive file can be put over one that the node never missed. The 19 seeds are of this kind: after a kill, a file that the base knew nothing of went away together with its index, and so left no trace.

No node can prevent that loss unless it keeps all history twice. Making a copy changes nothing that it can see. Log files are used again, so 24 MiB of frames later the archive file is the node's only home of an entry, and the operator's move destroys it.
On every node at once that is a [loss on a majority's disks](../disks/majority-of-disks-lost.md). On fewer, peers mend it, and so does an export.

Entries that are newer than that may still lie in frames that the base has let go of, until the node writes over them. It does not search those. That would need a second way to read the log, would help only by luck, and was not built.

`TestAnOldCopyOfAnArchiveFileCostsNoLaterEntry` is expected to fail. It also asserts that the entries are in none of the node's files, that the node names exactly those as lacking, and that it gives all others rightly, with proofs.

What stayed open here was closed by [packs](../../decisions/packs.md).
