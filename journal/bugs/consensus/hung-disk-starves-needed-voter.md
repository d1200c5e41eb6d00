# The voter that commit needed was fed at a trickle

**Found by.** An independent test of the core on real processes, by a model.

**How it showed.** One follower's disk hung while the other was a million entries behind. Writes would have stopped for about 23 minutes.

**Cause.** The leader slowed a far follower if the others answered and were confirmed, which a node with a hung disk is.

**Fix.** A voter is fed at full speed whenever a commit has waited 250 ms and a round trip, whatever the reason.

**Test.** `TestFarFollowerIsFedAtFullSpeedOnceAnotherDiskHangs`, for a follower's disk and for the leader's. The find's script: a write was
saved 6.7 s after the start.

**Cost.** None. Writes still wait while that voter catches up.
