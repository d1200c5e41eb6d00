# Pipes that are bad for every node can cost an election (open)

**Found by** the simulator's seeds with two strains, and by [the stricter expected failures](../lab/expected-failures-hid-others.md). There are three causes, and each now has its own expected failure.

| name | what the trace shows | what was tried |
|---|---|---|
| `trial-in-a-wide-moment` | The pipes are wide for 600 ms. A trial passes in 542 ms, and the leader's entries are still late when it hears of that. | [One progress timer](../../decisions/one-progress-timer.md) made two elections of one. [An earlier trial](../../decisions/failover-of-twelve.md#changes-that-are-not-in-040) had cured it together with a change to the pacer, and was not taken up again. |
| `trial-on-an-equal-line` | All pipes lose 5%. The leader's links carry 304 KB/s, and a voter's fresh ones pass the trial in 825 ms. The new leader's trial then passes too. | Failing a slow trial whose own links were crowded. It could not be judged: the one seed of 150 that showed the bug no longer did after an unrelated change. |
| `narrow-pipe-costs-election` | On real packets with no datagrams, the leader's links to three far voters closed within 0.7 s, some 12 s into the strain. It resigned for lack of a majority, and was elected again 0.5 s later. One of two runs showed it. | Nothing. A leader with no links must resign, so the cure lies in the links. |

The other scripts of narrow pipes still pass over such an election, since it may strike any of them.

## Late writes after two strains

`TestTwoStrainsInARowCostNoElectionAndNoLateWrite` is the strict form of the seeds on lines: two strains, and 150 seeds. Six of them have a late write, which we first took for a bug of its own. A second reader showed that one strain gives the same waits, so it is `too-narrow-stall`.
Before the changes to elections there were six too, of 2.05 to 2.27 s, and all on pipes of 1 Mbit/s. With code in between, one seed saved nothing for 2.07 s on pipes that lost 15%, and then 5% with 40 ms more delay.
None of these had an election. No fix was tried.
