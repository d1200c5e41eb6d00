# Writes are late on a full link (partly fixed)

**Found by** the fault suite's `narrow`, and traced by a model. It goes on from [narrow-links.md](../../decisions/narrow-links.md).

**How it showed.** At 2,000 writes/s on pipes of 10 Mbit/s, writes waited over 2 s beside a joiner, just after a pipe of 1.6 Mbit/s had widened, and for up to 32 s behind a backlog.

We logged each link's limit and lanes, the leader's log, each client's queues, and the bytes that each pair of hosts offered to each pipe.

## Causes that are fixed

| cause | evidence | fix | test |
|---|---|---|---|
| **Clients left a region that lagged, across the pipe that made it lag.** | Their receipts took 5 to 15 Mbit/s, and the entries need 4. The links gave way to them, down to 1.3 Mbit/s, so it never ended. | A crossing that loses over 5% of its packets is given up. That did harm, and was [taken out again](../client/one-percent-loss-bars-sound-nodes.md). | |
| A region behind a narrow link got no excerpts, so that its clients would leave. | Flights of 7 to 9 s. | It gets them for as long as it catches up, and a transition waits up to 30 s for it. | `TestNodeThatTrailsBehindACrowdedPathAnswersItsClients`, `TestNodeThatCatchesUpOnALimitedLinkGoesOnAnsweringItsClients`, `TestTransitionWaitsAWhileForAVoterThatTrailsBehindANarrowLink` |
| **The budget for the uplink undid every cut.** A busy machine's short links showed a queue. | Every link was set to 24 to 35 Mbit/s ten times a second, for 3 s, on a pipe of 10. | Removed, with its tests. Its gain had been [within the noise](../../decisions/between-regions.md#the-uplink) but for the worst case. | |
| A link that is never held back kept its first limit, and spent packets as if the path had 150 Mbit/s. | 8.5 of 10 Mbit/s were in use before any joiner. | After a queue it gathers by what it carries, and adds strands slowly. That leaves 5 to 7. | `TestAQueueEitherWayMakesALightLinkSparePackets` |
| The limit doubled in each round, and a queue shows two rounds late. A quiet link's rose without end. | 6, 13, 26 Mbit/s and an overflow, every 1.5 s. | Small steps near the width that full packets show. | `TestALimitRisesWithCareNearTheWidthThatFullPacketsShow` |
| Any cut within 6 s of a jump put off the next. | 2 Mbit/s for 1.3 s on an empty pipe of 10. | Only a cut that follows at once does. | `TestALateCutDoesNotPutOffTheNextJump` |
| Others' queue passed for a route, and then a full packet seemed quick. | A jump from 0.2 to 13 Mbit/s on a pipe of 1.6. | No jump for 3 s after that. | `TestAQueueThatPassesForARouteCausesNoJump` |
| A joiner's link sent 200 KB before its manners were set. | 4 Mbit/s beside the voters' 6.5. | It gives way from the start, at 1.5 Mbit/s. | `TestALinkThatGivesWayBeginsWithATrickle`, for the rate only |
| A new voter got its own copy until the next ping. | 3.8 Mbit/s for a second. | Pings name the nodes that are about to vote. | `TestNewVoterSharesItsRegionsCopyAtOnce` |
| Every client fetched each new directory from every node. | 3 Mbit/s, twice in each join. | One fetch at a time. | `TestANewDirectoryIsFetchedFromOneNode` |
| The leader kept 400 ms of entries in its links. | A write on a busy key waits for that three or four times. | 150 ms. | `TestLeaderKeepsTheQueueInItsLinksShort` |

The leader's own mistakes on a far too narrow pipe are in [too-narrow-stall](too-narrow-stall.md).

**Cost.** For 30 s after a queue, small frames wait up to 7.5 ms on each hop. A join over a long link starts more slowly. A change of nodes can wait 30 s longer.
A client whose long path has just overflowed [waits 1.5 s](../client/client-stays-with-stuck-near-nodes.md) with near nodes that answer pings and no writes. A leader whose uplink is full may drain a backlog less evenly, which was not measured.

## What is still open

`narrow` still fails. After 10 s at 1.6 Mbit/s about 18,000 writes are waiting, the pipe is wide for 0.7 to 1.6 s, and then has 10 Mbit/s. The links have just reached 30 to 80 Mbit/s, so they overflow again, and stand
still for about a second. The region that no commit needed is up to 19,000 entries behind, and its verdicts and excerpts share the pipe with those. A new write on a busy key waits for two to four such flights in a row.

| attempt | why it failed | kept |
|---|---|---|
| 1. Links that spare packets, and clients that never leave their region for a stall | Clients still left by way of their neighbours, and the region still lagged: 17 s. | the links' part |
| 2. A node names the leader in "busy" if that is what has no room, and its clients then stay | Refusals do not cross a jammed link, and a leader with a near majority makes none: 18 s. | no |
| 3. A change of design: a lagging region is served by excerpts in place of being left, and a crossing must prove itself | It ends the collapse, but not the second after the pipe narrows again. | yes |
| 4. For 4 s after an overflow, admission goes by 1.3 times what the link has carried | No gain that showed. | no |
| 5. The same with a ration of 16 writes for the backlog, or new writes strictly before it. Both also without the leader's cut of a request at a duplicate. | 3.5 to 6.7 s. | no |
| 6. A quiet link that was cut for the relay's overflow takes half of the relay's limit, since verdicts wait in it | No gain that showed. | no |

What is left to try is one limit for all the links that share a path, in which verdicts go before a region's old entries.

**The command with seed 420015 can ask for the impossible.** Its third join gives the leader's region four of seven voters. If the run lasts into the next round, the checker finds a majority up, and holds every write to 2 s.
Each far region then has about 700 writes/s and 1.6 Mbit/s. Their requests alone take 1.7 Mbit/s, and their receipts 4.5.

## Every run

Seven or five voters and the driver shared six cores, on a machine with a load average of 35 to 190. Each cell is how many writes broke the bound, and the worst wait in seconds, for each stretch.
A is `--seed 420015 --voters 7 --rate 2000`, B is `--seed 400003 --duration 45s`, and C is `--seed 400003 --voters 5 --rate 1000 --duration 25s`. No run had an election but one of C, whose first leader passed the lead to a better placed node during the first join.

| build | | late | no write saved for 2 s |
|---|---|---|---|
| before | A | 27, 2.5; 2,188, 8.0; 551, 4.7 | twice |
| | B | 31, 2.8; 7, 2.3; 743, 3.5; 3, 2.2; 88, 2.9 | once |
| attempt 1 | A | 37, 2.6; 16, 2.8; 4,013, 10.9; 19,102, 17.1 | |
| and careful steps, and one copy for a new voter | B | 53, 2.9; 115, 2.6; 29, 2.4 | |
| attempt 2 | A | 2,791, 10.9; 25,566, 17.7 | |
| attempt 3 | A | 6,272, 12.3; 10,831, 14.7 | |
| | B | 10, 2.3; 6,210, 8.0 | |
| | C | 9, 3.0 | |
| no budget for the uplink; 150 ms | A | 421, 4.4; 26,550, 13.1 (the impossible round) | |
| | B | 39, 2.7; 1,073, 4.6; 2,429, 6.7 | |
| | C | 232, 3.6 | |
| a transition waits 10 s | B | 2, 2.0; 1,735, 4.7; 1,395, 4.8 | |
| one fetch of a directory; the backlog's ration | B | 1, 2.1; 203, 3.6; 4, 2.2 | |
| no pings to barred nodes | B | 220, 3.5; 1,981, 6.4; 11, 2.5 | |
| | C | 261, 3.7 | |
| | A | 1, 2.0; 8,356, 9.9; 2,574, 7.0 | |
| attempt 4, without the cut at a duplicate | B | 972, 5.2; 56, 2.8 | |
| attempt 5, ration | A | 4,594, 6.7; 3,983, 5.6 | |
| | B | 1,154, 3.9 | |
| attempt 5, new writes first | B | 367, 3.5 | |
| attempt 6 | B | 7, 2.2; 2,035, 7.6 | |
| | B | 829, 4.7 | |
| **as it is now** | B | 5, 2.1; 1,657, 4.8 | |
| | B | 6, 2.5; 1,232, 4.9 | |
| | B | 16, 2.3; 1,085, 4.9; 3, 2.2 | |
| | A | 695, 5.5; 2,824, 6.8 | |
| | A | 202, 3.7; 1,544, 5.3; 14,275, 12.3 (the impossible round) | |
| | C | 106, 3.1 | |
| | C | 86, 3.1 | |
| | C | held | |

With 1% loss and six pauses of 300 ms, of the leader and of the path, there was no election, and the worst wait was 1.08 s. `lossy` passed.
At 25,000 writes/s on sound links no write was told "busy", in two runs before and two after. Six cores are too few for that rate, so all four broke the bound: 3.0 and 4.9 s before, 3.5 and 3.4 s after.

## A second trace

We logged the same things again, and found three more causes. Each has a test that fails without its fix. None of A, B and C holds yet.

| cause | evidence | fix | test |
|---|---|---|---|
| The room on the links was renewed only at the end of a step, and applied batches did not use it up. | 2,105 writes were taken within 220 ms, on links of 0.8 Mbit/s. That this was their way in is inferred. No later run had over 366 in such a time. | They do. | `TestAppliedBatchesUseUpTheRoom` |
| A joiner's lane was not gauged. When a busy joiner's supplier was given up, the leader put a whole window there. | 1.3 to 4.2 Mbit/s crossed for 3.6 s, also after the joiner had caught up. | It is gauged. | `TestLeaderFeedsAJoinerOnlyWhatItsLaneTakes` |
| A joiner that came to vote within 2 s of its links dialled up to 64 strands on each at once. | About 4.5 Mbit/s into a pipe that had 2.5 to spare. | It adds ten a second. | `TestANewVotersLinkDoesNotDialAllItsStrandsAtOnce` |

**Cost.** A new voter that leads at once has few strands, as one that joined slowly always had. A far joiner or observer on under 8 Mbit/s is probed for lost entries twice a second, as voters are.

What is late now:

- **After the pipe narrows again,** TCP owes what left before the first report: 40 to 50 Mbit/s for 0.3 s is over a second of a pipe of 10. The region that no commit needs then trails by 10,000 entries, and its verdicts take 1 to 2 s.
- **Just after it has widened,** commit resumes in 0.5 to 0.7 s, and the backlog takes 1.3 s more. The late writes spent most of their wait in their clients.
- **Beside a joiner,** the load takes 7.5 of the 10 Mbit/s. Any overflow makes the region trail, and clients that cross then add 2 to 4.
- **On a far too narrow pipe,** 5.9 Mbit/s for 0.4 s is over 2 s of the 1.1 that the echoes and acks leave of 1.6.

| attempt | why it failed | kept |
|---|---|---|
| 7. A change of design: at a deep cut the link resets all busy strands but 16, which cancels TCP's debt, and sends their blocks again. | It was worse. | no |
| 8. Only the shards on stalled strands are sent again, after one round trip. That needs no change of format. | Fewer writes were late, but on 1 Mbit/s nothing was saved for 2.3 and 2.9 s. | no |
| 9. The same, but not under 1.5 Mbit/s. | No gain that showed. | no |

The runs had six cores, and those with a dagger three. The machine's load average was 5 to 12 in the first of each kind, and about 50 to 70 in most others. No run had an election but
the first of C, whose leader passed the lead to a better placed node. *Impossible* is the round that the sum above is for.

| build | | late |
|---|---|---|
| before | A | 3,748, 6.4; 2,541, 6.1 |
| | A | 4,788, 6.8; 4,676, 8.6 |
| | B | 2, 2.2; 398, 3.7; 7, 2.1 |
| | C | 428, 3.9 |
| with [flat delays](longer-lossy-route.md), as all below | A | 4,876, 10.3; 9,145, 10.2 |
| | B | 60, 2.8; 8, 2.2; 2, 2.0 |
| | B† | 46, 3.1; 1,373, 5.3; 6, 2.2 |
| | B† | 1,689, 5.9; 66, 3.4; 3, 2.1; 105, 3.4 |
| | C† | 495, 3.9 |
| | C | 400, 4.7 |
| | C | 441, 3.7 |
| the first two fixes | A | 7, 2.2; 613, 5.0; 1,788, 6.7; 71, 3.7 |
| | B | 108, 2.8; 107, 2.9; 1,770, 5.5 |
| | C | 163, 3.3 |
| attempt 7 | A | 7,942, 12.8; 8,554, 10.2; 1, 2.0 |
| | C | 492, 3.7 |
| attempt 8 | A | 401, 4.6; 1,620, 7.2; 14,900, 12.8 (impossible) |
| | B | 3, 2.1; 90, 2.7; 674, 4.3 |
| | C | 99, 3.2; nothing saved for 2.3 s |
| | C | 53, 2.8; nothing saved for 2.9 s |
| all three fixes | A | 138, 3.5; 1,891, 5.8; 13,737, 11.6 (impossible) |
| | B | 4, 2.1; 1,000, 5.8 |
| attempt 9 | A | 312, 3.9; 6,784, 7.8; 14,013, 11.8 (impossible) |
| | B | 17, 2.5; 850, 5.4; 331, 3.8 |
| later changes to the clients and the order of writes, without the three fixes | A | 1,242, 4.3; 22, 2.3; 2,173, 5.4; nothing saved for 2.5 s |
| | A | 4,204, 6.1; 8,906, 10.6 |
| | A | 9,504, 10.6; 12,831, 9.9 |
| **the same with them, as it is now** | A | 978, 4.3; 11,018, 9.1 |
| | A | 4,035, 7.4; 10,081, 9.7 |
| | A | 9,475, 8.7; 351, 2.7; 8,439, 10.1 |
| | A | 856, 5.1; 9,653, 9.7 |
| | B | 24, 2.7; 4,429, 16.0; 61, 2.8; 237, 2.9 |
| | B | 1, 2.0; 2,747, 6.7 |
| | B | 475, 5.5; 2,611, 7.0 |
| | C | 580, 4.1 |
| | C | 170, 3.8 |
| | C | 68, 3.6; nothing saved for 2.1 s |

The fixes seemed to help before those later changes, and show no gain after them. The last rows are worse than the first, and these runs do not say why. The suspect is that
clients again leave near nodes across a path that has overflowed.

With 1% loss and pauses of 300 ms, of the leader and of its path, there was no election, and the worst wait was 0.86 s. `lossy`, `reroute` and `join` held. `blackout` at 5,000/s
and `cut-off` at 3,000/s broke the bound on so busy a machine: 2.06 and 2.16 s, against 2.53 and 2.64 s before.

## Without the client's bar

At b48a58d, seed 420015 gave worst waits of 12.5, 14.1 and 12.4 s, three runs side by side on 8 cores each. With the bar it had given 9.1 to 10.1 s, so taking that out has probably made this case worse.
Two runs at a low priority, beside other work, gave 12.5 s and **90 s**, which is the client's patience: some write was never saved. That run's folder was not kept.

## The wait of 90 s

A model looked for a hang, and found only overload. It ran A at 9aad8fe on too few cores. In the runs with a dagger, each client also said every 3 s where its oldest write was, once that was 20 s old.

| cores | worst wait, s | |
|---|---|---|
| 3 | 25.1; 22.0; 43.8†; 18.5† | No write was given up. |
| 2 | 90 | It saved about 500 writes a second of 2,000, and then none for 40 s, amid elections. Bare echoes took up to 8 s. 277,000 writes were not saved. |
| 2, and 8 after a minute | 65.9† | The backlog was gone 30 s after the cores came. |
| 8, then 1 for 75 s, then 8 | 90† | Bare echoes took up to 14 s. Writes were saved again within 3 s of the cores' return, and the backlog was gone in 25 s. |

The oldest write was always in a queue that moved, or in flight: for 3.1 s at most, or 9.4 s on one core. The driver carries every packet, so when it is starved, so is the network.
That the first run was of this kind is likely, but not shown.

**Under lasting overload the oldest writes hardly move.** Writes that are sent again go first, then new ones take half, and the backlog's half goes first to what the new ones wait for.
In the run of 43.8 s, the busiest member's oldest write aged 13 s in 15, while its nodes said "busy". So a backlog can reach its timeout while newer writes are saved.

**A region behind feed readers** is overload too. Five voters had pipes of 10 Mbit/s, no fault, and a load with large records and feeds. One node was "far behind" for 72 s, and ready 0.4 s after the load ended.
Writes waited up to 16 s, or 38 s for a client of one node. With 0.3 of that load no node was behind and every promise held. No run lost a write or gave a wrong answer.

**A joiner that is short of cores may not catch up** while the load lasts. This is open, and no fix was tried. In the run of 43.8 s it stayed about 60,000 entries behind for 90 s after the pipes had widened.
The leader gave its supplier up five times in a row, each time within 2 s, and then fed it for 32 s itself. Another run showed a likely cause, in `askSupplier`: a joiner that has had no part of an answer
for 250 ms asks again, and the supplier answers each question in full, with up to 8 MB. It sent the same entries four and five times, and the joiner took nothing new while it worked through them.

## With datagrams

[A change of design](../../decisions/datagrams.md) makes B and C hold on cores that are not starved, and A until its impossible round. `TestFullLinks` plays A and C.
The script still plays all of A. In that round a far region has 1.6 Mbit/s, and the entries of 2,000 writes/s alone take 2.3 as measured, so it must fall behind. Its nodes say "busy" to what finds no room within 600 ms.
At a load average of 100 on 16 cores, B still had a wait of 12.7 s beside a joiner. Two causes of that were then fixed, and it has not been run so again.
