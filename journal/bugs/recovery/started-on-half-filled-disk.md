# An install called a node a voter that had been started on a half-filled disk

**Found by** a model that read [an earlier fix](fixes-that-held-only-for-their-scripts.md).

**How it showed.** A refill was interrupted, and the node was started. A later install reported a new voter, though that node can only catch up from a majority of the others.

**Cause.** Once a node had been started, any log in its data folder passed for a filled disk.

**Fix.** The install reads the disk's stamp, which only the last step of filling or a confirmed node writes. Without one it says what it says of an empty folder: that it has not filled it, and what the node needs.

**Rejected.** It could finish the filling. But a node that has been started may have voted, and a disk that was founded anew would then pass for whole.

**Test.** `TestANodeThatWasStartedOnAHalfFilledDiskIsNotCalledAVoter` failed before the fix.

**Cost.** None but a reading of the log.
