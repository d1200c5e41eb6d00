# A longer route all but stopped the ledger

**Found by** an independent test that recorded clients' requests, by a model.

**How it showed.** When the delay between nodes went from 8 to 95 ms, nine writes in ten failed for up to a minute, with every link's limit at its floor.

**Cause.** The pacer took any delay over the least of the last minute for a queue, and never asked whether its cuts shortened it.
It also kept the round trip that the link began with, so blocks on the longer route seemed overdue.

**Fix.** A cut opens a trial (`braid/trial.go`). If the delay then stays put, and few packets are lost, it becomes the base and the limit comes back.
`plateau` holds the test, which the joiner shares. The round trip follows the reports. The script's worst wait is now 0.4 s.

The same mistake was in two more places. `Gauge.Queued` went by the kernel's least round trip, and now by the last second's. `setManners` held a joiner to
1.5 Mbit/s for as long as some voter's link was full, and now gives up after a second.

**A first try** called three levels the same if they were within a quarter of their height. A queue that drains slowly, beside other traffic at 92% of the path,
passed for a route, and each undoing raised it further, to 2 s. The tolerance is now the jitter that the samples themselves show.

**Tests.** `TestACutThatDoesNotShortenTheDelayIsUndone`, `TestAQueueThatOverflowsIsNotTakenForALongerRoute`, `TestOnlyADelayThatStaysPutIsAPlateau`,
`TestAGaugeTakesOnlyANewDelayForAQueue`, `TestOthersWaitOnlyASecondForALinkThatStaysFull`, and the fault suite's `reroute`.
`TestALinkThatGivesWayFindsTheRoomWithoutFillingTheQueue` wanted a link to give way for ever to a constant 20 ms, which is this very bug. It now has other senders that fill a real queue.

**Cost.** A link no longer gives way to another sender's queue if that is constant. A longer route that also loses over 3% of its packets still looks like an
overflow, for up to a minute.

**The test that was replaced.** A review found the new `TestALinkThatGivesWayFindsTheRoomWithoutFillingTheQueue` less strict, since it lost the case of another sender's
constant queue. That case is back, as the expected failure `no-way-for-a-standing-queue`: to the link it looks the same as a longer route.
