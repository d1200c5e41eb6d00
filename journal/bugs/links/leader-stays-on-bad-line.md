# A leader stays on a line that loses most of its packets (open)

**Found by** [a review of the fault tests](../../checks/fault-tests-of-0.4.0.md#the-changes-since-9fb2bc5), by a model. [Datagrams](../../decisions/datagrams.md) had removed the leader's rule for a bad line, and its test.

**How it shows.** In the simulator, the pipes of the leader's region lose packets both ways for 8 s, under about 2.5 Mbit/s of entries. The other two regions are a sound majority.
Each row has six seeds with three voters and six with seven. It has not been tried on real packets, or with the removed rule.

| lost | longest wait of a write that was taken, s | longest time with none saved, s | seeds past 2 s | seeds in which the leader stayed |
|---|---|---|---|---|
| 20% | 1.0 | 0.9 | 0 | 11 |
| 28% | 1.0 | 1.0 | 0 | 8 |
| 40% | 1.8 | 1.0 | 0 | 1 |
| 50% | 2.2 | 1.4 | 1 | 2 |
| 70% | 7.9 | 6.4 | 9 | 3 |

**Likely cause.** This was read from the code, and not traced. A link calls such a path crowded. The leader then waits four times as long for a voter, starts that wait anew whenever an entry gets through, and does not pass the lead for slow links.

**Test.** `TestALeadersBadLineHoldsNoWriteUp` holds 28% to the bound, and expects 70% to fail.

One fix was tried: a link that still loses over 40% after a cut, with no queue, does not count as crowded. The leader still stayed in 3 of 12 seeds, so it was not kept.
