# A repeated install called a half-filled node a new voter

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** An install that filled an emptied volume again was interrupted. The repeat reported success, and the node could not vote.

**Cause.** [An earlier fix](ops4-repeated-install-fills-nothing.md) made refills possible. Until then, an installed order with a log beside it had meant a finished disk.

**Fix.** Until the node has been started, a repeat with `--base` goes through the filling again, which adds only what is lacking.

**What stays.** A repeat without `--base` does not look into the disk.

**Test.** `TestARepeatedInstallFinishesAHalfFilledVoter` failed on the old code.

**Cost.** Such a repeat replays the base again.
