# One fault could break the bound by the timers alone

**Found by** a model that read the constants and added them up for a round trip of 180 ms. Each fixed chain was then shown by a test of its package, and none on real nodes.

**Cause.** Each timer was chosen beside its own code, and several were multiplied after a failure or on a crowded path. Nothing added them up.

**Fix.** They now live in `internal/budget`, whose tests add up each chain.

| fault | before, ms | after | what changed | test that fails on the old code |
|---|---|---|---|---|
| A verdict is lost. | 2,730 | 1,930 | The entry node waits for as long as the leader may queue, and 200 ms more. It had waited twice as long. | `TestABatchWhoseVerdictIsLostIsSentAgainInTime` |
| A lane is stuck. | 3,340, or 9,340 on a crowded path | 1,940 | Another link is dialled beside it, and takes over only if the lane still stands still. | `TestALinkWhoseLaneStandsStillIsReplacedInTime` |
| A strand stalls on a crowded path. | 2,510 | 1,510 | Its block goes again after 500 ms, and not 1,500. | see below |
| A client's only connection is forgotten four times in a row. | 3,490, with fake nodes | 1,920 | While a call waits, the spare is dialled after 450 ms at most. That wait had doubled each time. | `TestAConnectionThatIsForgottenAgainAndAgainIsStillReplacedInTime` |

The timeouts of 3 s on dials and greetings are in no chain, since another attempt starts beside each after 300 to 500 ms. Nor are the 2 s and 8 s after which a stuck link is dropped, or the client's time to close a connection.

**A failed attempt.** At first a lane got 500 ms at any distance. Two tests of links that must lose nothing then failed, since a link was replaced while its own repair was under way. A nearer link now gets the time that its quicker dial saves.
One of them, `TestALongLinkLosesNothingAsItsStrandsComeStallAndDie`, still failed in 2 runs of 10. Its log showed a lane that really stood still for over 1.6 s, which is the third row.

**Neighbours.** A shorter timer can add load just when there is none to spare, so each was run by itself, on six cores beside other work. The figures are the worst waits in seconds. They show neither gain nor harm.

| case | before | the first two rows | and the third |
|---|---|---|---|
| `narrow-without-datagrams` | 3.1; 3.3; 6.0 | 5.0; 2.2 | 3.0; 6.1 |
| `refusals-after-failover`, which overloads six cores | 15.4 | | 8.8 |
| the same at 12,000 writes/s | 3.2 | | 3.4 |
| `slow-after-policer` | 1.6 | | 1.9 |
| `too-narrow-stall` | 0.8 | | 0.8 |

**Cost.** A batch whose verdict is merely 1.2 to 2 s late is sent twice, and a later "busy" for it becomes "unknown". Without datagrams, a crowded link sends one block of each lane again a second sooner.

## The chains that do not fit

`TestTheChainsOfAClientThatDoNotFit` has them as expected failures, and lets none grow.

| chain | ms | known issue | why it stays |
|---|---|---|---|
| A client leaves a near node whose path is full. | 4,830 | `full-link` | It would fit with 1,170 ms of patience. But a client must sit out answers that are 1.5 s late, since [clients that cross a full path](full-link.md#causes-that-are-fixed) keep it full for good. |
| It leaves a node that is slow just after an outage. | 2,130, or 4,730 if that answers late | `peak-backlog` | The way past the node is as cold, and the backlog would be sent twice. No shorter wait was tried. |
| It opens a detour beyond a cut route. | 2,010, or 3,090 if its guide is far | `rec4-route-cut-strands-own-node` | [A detour's round trips](../client/rec4-route-cut-strands-own-node.md#what-is-left). |
