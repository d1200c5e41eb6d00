# A longer route that also lost packets was throttled

**Found by** a review of the pacer, by a model.

**How it showed.** On real packets, five voters at 1,000 writes/s had 40 ms added each way for 12 s. With 10% lost as well, 11,815 writes piled up.

**Cause.** A delay that stays put after a cut is taken for the route's, but only with under 3% lost, since a queue that overflows stays put too. Over 8% lost was then a cause for more cuts.

**Fix.** On a pipe so narrow that one link matters, each packet moves the queue. So a delay that stays within 4 ms for three spans is the route's even with losses,
if the whole trial shows those to be under 15% by two standard deviations. That share then counts as the route's own, for as long as it lasts, and causes no cut.

| attempt | the models | kept |
|---|---|---|
| 1. A flat delay, and under 15% lost in the latest rounds | A throttled link sends few packets, so a queue that loses 20% passed for a route by chance. | no |
| 2. The same over the whole trial, with a margin for chance | Routes that lose 4, 7 and 10% wait under a second. One that loses 15% waits 8.2 s. | yes |
| 3. The same with half of that margin | No change. | no |
| 4. A change of design: no bound on the share, but a loss that the cuts have not lessened is the route's | 15% waits 1.2 s, and the queue that others keep overflowing passes for a route. | no |

These are all the spells on real packets, with the writes that had piled up after the 12 s. Each run had two or three cores. A star marks an election.

| build | 5% lost | 7% | 10% |
|---|---|---|---|
| before | 527 | 8,865; 529 | 11,815; 11,239; 11,964 |
| attempt 1 | 555 | | 1,105 |
| attempt 2 | 350 | 418; 713 | 9,368; 2,384\*; 1,540 |
| attempt 3 | | 498; 673 | 1,121\*; 1,288\* |
| **as it is now** | | | 11,083; 902; 11,404; 8,984; 1,585; 4,576 |

The elections were the fix's own: with no queue left to see, the links passed for bad lines. So a link whose losses came with its route no longer calls the line bad.
At 10% the links prove their share in time in about half of the spells.
In the runs of `narrow` that logged it, no queue passed for a route by the new rule.

**Tests.** `TestALongerRouteThatAlsoLosesPacketsIsNotThrottled`, which was the expected failure and now has 4 and 7% beside its 10%, and `TestOnlyAFlatDelayExcusesLosses`.
Both fail without the new rule. The second also fails without the bound on the spread, and the first if the route's own losses cause a cut, or count as a bad line.

**Cost.** A link does not give way on a wide pipe that others keep overflowing so evenly that its delay is flat, and under 15% is lost. If such a route later turns really bad at the leader, only a trial replaces that, about 0.3 s later.

**Still open,** as `longer-lossy-route`: a route that loses a tenth or more, or that jitters as well, is throttled.

## Other draws

A review by another model ran the tests' route with 100 other draws of the lost packets. Each cell counts those in which the load waited over 1 s, and over 2 s. The jitter is up to 15 ms.

| lost | 1% | 2% | 3% | 4% | 7% | 8% | 9% | 10% | 15% |
|---|---|---|---|---|---|---|---|---|---|
| no jitter | 0 | 0 | 0 | 0 | 0 | 0 | 1, 0 | 12, 1 | 98, 98 |
| jitter | 0 | 1, 0 | 26, 11 | 88, 69 | 100, 100 | 100, 100 | 100, 100 | 100, 100 | 100, 100 |

So the plain test passes at 10% by its draw. The expected failure had only 15% without jitter, and now also has 10%, and 3% with jitter. 7% has a plain test of 30 draws.

We had said that the throttle lasts up to a minute. **In this model it lasts as long as the route does.** In most of 20 runs of 400 s with 15% lost, the load was over 3 minutes behind at the end.
With jitter and 3 to 10% lost, waits of over a second still came in the last minute of most runs, and the worst were 5 to 12 s. Only the throttle at 10% without jitter ended, within 3 s. No spell on real packets was that long.

## With datagrams

[A new pacer](../../decisions/datagrams.md) fixed it. It is attempt 4 made the only rule, and accepts its cost: a queue that others keep overflowing evenly passes for a route.
`TestALongerRouteIsNotThrottled` plays all three cases of the expected failure, with 30 draws each, on whole links.
