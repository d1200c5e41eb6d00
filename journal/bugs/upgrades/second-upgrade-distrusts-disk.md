# A node that had tried a release and gone back distrusted its own disk

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** After a trial of 0.2.0 and a return to 0.1.0, the real upgrade reported `old-disk`. With two such nodes of four, neither release could commit.

**Cause and fix.** As in [the old copy that passed](trial-copy-loses-writes.md): the counter of 0.1.0 was ignored the second time. The state had [the same mistake](stale-store.md).

**Test.** `TestOnlyOneCounterVouchesInEveryOrderOfReleases` also demands that the node's own disk is trusted, or at worst in doubt.

**Cost.** A node now says `other-release` also when its release has a majority but no leader, so that the loop of the manual goes on to a voter that a disk in doubt must hear.
