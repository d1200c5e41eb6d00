# A test damaged a bundle that one node still had in memory

**Found by** a run of CI, in which the loss that `loseFirstEntries` sets up never came. Two cures were added, and neither cause was shown.

**Cause.** A node drops a bundle from memory only when it opens another, and only if it has finished saving a base past it. The test waited until the base's file had changed, which comes before that.

**Forced.** In a patched build, one node stalls at the end of its first base until the writes pause. The test then failed as it had in CI, with both earlier cures in place.

**Fix.** The test waits for two bases in turn, since the second proves that the first is done. The 1,200 extra writes are gone, and a node that still gives the damaged entry fails the test at once. It passes in the patched build.

**Seen again** once in 0.6.0, in a run of CI with the simulator's seeds beside it: one node of three mended the others. Twelve further runs did not show it, and the cause is not known. The test is unchanged.
