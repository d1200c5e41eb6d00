# Five tests assumed a quick machine

**Found by** CI, on a host that was two to three times slower than usual. [The decision](../../decisions/ci-on-a-slow-host.md) says how we starved them.

**The drills of disasters** had two minutes for a whole test, though the comment said for each wait. Starved, `TestTwoRecoveriesInARow` ran out in its last checks, [as it had before](two-recoveries-outlast-their-time.md).
CI's failure of the second recovery past a void change of nodes was not reproduced, but that test took 132 s here. Now each step has two minutes, and a test twenty.

**`TestANodeThatTookItsSnapshotInATransitionFillsItsHistory`** needs the retiring leader to keep the lead. Starved, it resigned, and its successor made the whole change in 20 ms, which is right.
The followers now hear no other candidate until the test lets them.

**`TestAPageEndsOnceItHasReplayedALongPast`** read a feed, and then asked a second node for a page that had to replay. But a client has each page confirmed by another node, and asks a third if that one is slow.
All three then remembered their replay. The test now judges the feed's first page.

**`TestAListOfLargeDrawingsComesInPages`** sent 1,000 presentations of 60 bills in one call with one timeout. A turn at the leader lasts 40 ms, and the rest is sent again, so on a slow leader the work grows with the square of the call. It now sends 20 at a time.

**`TestGateway/stop_and_outage`** gave its client 3 s, so that calls fail quickly in an outage. The same 3 s had to cover the election afterwards. It now waits for the gateway before its first write, and CI runs it among the timed jobs. Twenty starved runs did not show this failure, so the cause is inferred.
