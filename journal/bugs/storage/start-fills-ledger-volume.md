# A start copied a whole archive file into `ledger/`, and filled that volume

**Found by** an independent test of the last fixes, on real file systems, by a model.

**How it showed.** `ledger/` had 100 MB, and the newest archive file 130 MB on another volume. That file was moved away and put back on each node. At the next restart all three exited with 4.

**Cause.** [Our fix for a note that outlives its remnants](note-outlives-its-remnants.md) copied all of a noted file at a start, even if the original was back.

**Fix.** That copy is gone, so the older bug is open again. It takes a return to 0.2.0 and a put-back on every node, which the manual forbids.

**Test.** `TestAStartCopiesNoArchiveFile` failed before, and the tester's script passes.

**Cost.** That open bug.
