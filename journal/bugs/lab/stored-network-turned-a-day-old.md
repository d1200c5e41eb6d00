# The test of an upgrade began to fail when its stored network turned a day old

**Found by** CI, in `TestANetworkOf030IsUpgradedUnderLoad`. It had passed 35 minutes earlier.

**How it showed.** Each client's very first write took 5.05 s, while all nodes still ran 0.3.0.

**Cause.** After a pause of over a day, 0.3.0 and 0.4.0 take no write for 5 s. That is [a bug that this release has fixed](../consensus/lead4-long-outage-delays-writes.md), and no change can reach the old programs.

**Fix.** The old network saves one write before the load begins. Every write of the load is still held to 2 s, from before the vote until after the last election.

A second reader, a model, found the test as strict as before.

**The same mistake elsewhere.** Every release's wait grows with the square of the pause, so by that reader's estimate all tests of stored networks would have begun to fail within four weeks. A stored offer would have lapsed after three months.
Those tests now build each release with that one constant set to zero (`localnettest.Ageless`), which leaves the least wait. The simulator tests the wait itself. An offer that has lapsed is made again.

**Ways not taken.** Founding fresh networks with the old programs would drop the stored files, which are the point. Setting the programs' clocks back would break the signatures of S3.

**Test.** The package was run with a copy of Go whose `time.Now` is two years ahead, but for the test that needs S3.
