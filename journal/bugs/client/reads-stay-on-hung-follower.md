# A client's reads stayed with a follower that answered none

**Found by** an independent test of the clients, by a model.

**How it showed.** With the disk of the nearest follower hung, stale and linearizable reads timed out, though the other nodes were well.

**Cause.** The follower answered pings. Only writes were watched for progress.

**Fix.** A read that is 400 ms late is put to another node too, and the first answer counts (`client/internal/network/second.go`). If the other was much quicker, the late node is passed
over for 5 s, and its other reads move. On real nodes with a hung disk the worst wait is 0.47 s. Simply moving a late read would never finish one that is long everywhere.

**Tests.** `TestReadsLeaveAFollowerThatAnswersOnlyPings`, `TestAReadThatIsLongEverywhereIsNotBegunAnew`.

**Cost.** Up to 16 of a node's late reads are made at up to three more nodes. Every 5 s a read tries the hung node again, and loses 400 ms. A feed's long wait must first run out.
