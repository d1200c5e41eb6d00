# Clocks that jump

With all clocks a year ahead for 2 s, ledger time stayed there for good. The median guards against a minority, and one time server moves them all.

| option | what was wrong |
|---|---|
| Limit how fast ledger time may gain | After a month off, writes would be dated weeks back, and late presentations would pass as timely. |
| A vote for each long gap | The vote is a write, and a long weekend would need one. |
| Check the wall clock against the monotonic one | Right for a running node, and writes go on. It knows nothing at a start. **Kept.** |
| The leader waits before it crosses a gap | Covers starts, and dates nothing wrongly, but stops writes. **Kept,** for gaps over a day. |

At a start, a year off and a clock that is a year wrong look the same, and only lasting tells them apart. The wait grows with the square of the gap, so a month costs
10 s and a year 25 minutes. These numbers are a judgement, not a measurement. An idle ledger looked like an outage too, so the leader dates a root entry each hour.

## A tail that is dated ahead

The first guess was that forgetting dead nodes' clocks would cure this too, and it did cure the reported trace. But two wrong clocks of three can sign an entry that
the third lacks. It may be saved, so it cannot be dropped, and the third refused it for ever. Now it gives in after 5 s without a commit.

That script found one more fault. The leader asked separately whether a majority answers and whether a majority does not refuse. A dead node does not refuse, so
a leader with one dead and one refusing follower led for ever. One majority must now do both.
