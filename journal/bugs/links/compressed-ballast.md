# Compression let the narrowest link pass its trial

**Found by** [the review of the fault tests](../../checks/fault-tests-of-0.4.0.md), which ran `narrow` to see whether [compression](../../decisions/compression-between-regions.md) had made it easy. No release had this bug.

**How it showed.** All pipes between regions fell to 1 Mbit/s. Two voters then reported that they had sent 512 KiB to a quorum in 0.64 s. The leader resigned, and no write was saved for 3.7 s.

**Cause.** The ballast of a trial was zeros, and long links had begun to compress its lane. The simulator's links do not compress, so its stories passed.

**Fix.** The ballast is pseudo-random, from a fixed seed, so the core stays deterministic. Sending it uncompressed would have needed a flag on each frame.

**Test.** `TestLinesThatAreAllNarrowCauseNoElection` now compresses the ballast that it sees. `regions --scenario narrow --seed 400003 --voters 5 --rate 1000 --duration 25s` ran once before the fix and once after it, at load averages of 78 and 113.
After it no voter passed a trial, the leader stayed, and writes were saved throughout. In both runs about 400 writes still waited up to 4.3 and 4.9 s [behind the backlog](full-link.md).
