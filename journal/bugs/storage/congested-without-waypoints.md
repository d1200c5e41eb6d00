# A new disk stopped for good in history that came from an export

**Found by.** An independent test of the core on real processes, by a model.

**How it showed.** A wiped node stopped at 4,600 of 7,008 entries, and blamed its state store.

**Cause.** Such history has no certificates. The follower's uncommitted changes filled its memory, so it held its window shut, and the next
certificate lay behind that.

**Fix.** A follower that is congested mostly by uncommitted changes asks for a snapshot, and no longer blames its store. So it holds no more
of any range than its bound of 256 MiB and a window.

**Test.** `TestAFollowerThatNoCertificateReachesAsksForASnapshot`. The find's script: ready after 6 s.

**Cost.** Such a node takes a snapshot though its gap is small, and fills in the history afterwards.
