# An archive file that was put back was not used if its index was gone

**Found by** a model that read [the fix for files that are put back](archive-put-back-stays-lost.md).

**How it showed.** A file of entries was away for one start, and its index was deleted. The node wrote on. With the file back, its entries were on disk, but still counted as a hole.
It was the same if the index had come to describe the file that stood in for it.

**Causes.** Reclaiming a hole went by the index, for the place of each record and for the hashes that prove it. Worse than was known, so did the search for a file's end: the next write could go over those records, which may be the last copy.

**Fix** (`strays.go`). When the node seeks the end of a file with a hole, it follows the records' headers. Sound records of the hole that the index does not lead to are noted in memory, and written after.
If no peer helps, the node hashes them up to a hash that it has kept, and stores the roots of their bundles only if that matches. From there they are reclaimed as before.

**Not chosen.** Writing their places into the index at once is shorter. But after a crash before the hole was saved, another ledger's file would have been served.

**Tests.** `TestAnArchiveFileIsPutBackWithoutItsIndex` was the expected failure, and now also has several files, and writes before the mending. `TestStraysOfAnotherLedgerAreNotServed`, and `TestCrashWhileTakingStraysBack`, which cuts the power at every disk operation.
On three real nodes, 354,720 entries in two files lost their index and were away for a start. They were put back under load, and all nodes were killed. All were whole 1.2 s after the next start.

**Cost.** A node reads the headers of a file with a hole, 8,192 at most, before it first writes to it, and again when it has changed.

**Limit.** A hash that was kept covers up to all of a hole. One bundle under it that is lost for good leaves the others without a proof, unless a peer knows more hashes.
