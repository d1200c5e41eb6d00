# A cursor on a dropped side of a fork passed if both sides were equally long

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** The feed went on with exit 0. Its reader kept ten void writes, and never got those in their place.

**Cause.** The client asked for a proof of the reader's checkpoint only if that was smaller than the base's certified one. At the same size nothing compared the roots.

**Fix.** It now asks unless the two are the very same checkpoint.

**Looked at too.** A running session already asks at that size. A closed one [came later](install-misses-dropped-fork.md).

**Test.** `TestAReaderOfAForkWhoseSidesAreEquallyLong` failed on the old code.

**Cost.** None without a fork.
