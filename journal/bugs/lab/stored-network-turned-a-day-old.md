# The test of an upgrade began to fail when its stored network turned a day old

**Found by** CI, in `TestANetworkOf030IsUpgradedUnderLoad`. It had passed 35 minutes earlier.

**How it showed.** Each client's very first write took 5.05 s, while all nodes still ran 0.3.0.

**Cause.** After a pause of over a day, 0.3.0 and 0.4.0 take no write for 5 s. That is [a bug that this release has fixed](../consensus/lead4-long-outage-delays-writes.md), and no change can reach the old programs.

**Fix.** The old network saves one write before the load begins. Every write of the load is still held to 2 s, from before the vote until after the last election.

A second reader, a model, found the test as strict as before.

**What remains.** The wait grows with the square of the pause, and passes a command's 10 s at 30 days. By that reader's estimate, other tests of this package begin to fail on 2027-02-05, and this one on 2027-03-23.
A stored offer also lapses by 2027-04-09. The tests need clocks that start at their fixtures' dates.
