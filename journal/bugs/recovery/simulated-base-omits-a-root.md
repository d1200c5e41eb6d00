# A plan kept a deposed leader's tail in place of saved writes

**Found by** seed 770003301 of `TestSeedsWithARecovery`, one of 100,000. A model then repeated it on real data folders.

**How it showed.** The pool had a deposed leader with a long uncommitted tail, and a voter whose later commits lay behind a hole, as after a join.
The plan kept 80 writes that had never been saved, and made 40 saved ones void. It asked only for `--accept-loss`.

**Cause.** Three places compared sizes: the choice of a state to start at, the check for holes, and the list of sources to give up. A long tail passed all three.

**Fix.** [Committed entries outrank any tail](../../decisions/committed-entries-outrank-tails.md). One predicate, `misses`, judges the finished base against each log.

**The first fix was not whole.** It compared only checkpoints whose roots a log knows. A bucket's snapshot has no root, so a long tail still hid it.

**Why the simulator found it so seldom.** It pooled logs and no states, and ended each run whose pool had a hole. It now pools the states too, and goes on from a base that starts at one.

**Tests.** `deposed_test.go` in `internal/member/recovery`, with 50 mixes of holes and forks, and `TestARecoveryPoolsADeposedLeaderAndAJoiner` in the simulator.
