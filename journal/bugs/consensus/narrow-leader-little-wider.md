# A leader stays behind a narrow line if the others are only a little wider

**Found by.** A story in the simulator, written by a model that was testing [the trial](narrow-leader.md).

**How it shows.** The leader's line carries 40 KB/s and the others' 150. The lead stays, and a write waits 4.18 s.

**Cause.** A trial demands four times the leader's rate, and 512 KiB. The margin is for all that a leader sends beside entries.

| attempt | result |
|---|---|
| Twice the rate, and at least 64 KiB. | The story passes. Where all lines are narrow, 144 pieces of ballast leave, and `TestLinesThatAreAllNarrowCauseNoElection` allows 72. Two runs of `narrow` at 500/s had no election, but both broke the bound, and there was no control. |
| As much ballast as the load that is offered. | The story passes, and the same test fails in the same way. |
| A change of design: no trial. A leader that has done well resigns once its entries are late at an idle quorum for 500 ms. | The story passes. Four tests that forbid an election fail, for lines that are all narrow or routes that are all longer. |

**Fix.** A fourth attempt took the first one up again, with 8 pieces in place of 16, of which 2 leave at first. Three trials then send at most 72 pieces, and a trial still takes three round trips.
It demands twice the leader's rate, and at least 128 KiB. Each piece now has its own random bytes, since a link could compress repeats of one so small.

**Test.** `TestLeaderLeavesANarrowLineForOnesThatAreALittleWider`. The tests that forbid an election pass unchanged.

**What remains.** A line that is less than twice as wide does not draw the lead. That margin is on purpose: a leader sends more than entries, so an equal line would pass a trial without it.
Nor does one under 128 KiB/s, even if it would carry the load. So the known issue stays, with `TestLeaderLeavesANarrowLineForOnesThatJustCarryTheLoad`.

Two later attempts pass that story, and neither was kept.

| attempt | why not |
|---|---|
| [One progress timer](../../decisions/one-progress-timer.md), with no trial | A third of the seeds whose pipes are all strained had a needless election. |
| A trial of at least 64 KiB, not 128 | Thirty seeds with one strain pass. But it leaves every line that is less than twice as wide, and an idle pipe of 1 Mbit/s could then pass against an equal one. |
