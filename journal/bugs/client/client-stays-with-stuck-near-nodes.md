# A client waited up to 16 s with near nodes that were stuck

**Found by** reading the fix for [full links](../links/full-link.md), whose cost it was.

**How it showed.** After its path to the distant nodes has overflowed, a client keeps to the near ones for 4 to 16 s. If those answered pings and no writes, it waited for all that time: 4.5 s in the test, at the shortest stay.

**Cause.** The stay never had to prove itself.

**Fix.** It ends once the near nodes have owed writes and answered none for 1.5 s, and only new losses begin another. The distant nodes are probed meanwhile, so the client can cross at once.

**Test.** `TestClientLeavesNearNodesThatAreStuckThoughItsCrossingHasOverflowed`, on fake nodes. It was not shown on real ones, which takes both a full pipe and a hung node.

**Cost.** Clients of a region that answers nothing for 1.5 s cross a full path once more. The effect on `narrow` was not measured.

**Since then** the stay has been [taken out altogether](one-percent-loss-bars-sound-nodes.md), and this test with it.
