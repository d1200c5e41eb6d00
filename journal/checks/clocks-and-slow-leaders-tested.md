# Wrong clocks and slow leaders, tested

A model that had not written the code tested commit a2e02b23. It found no lost write, wrong verdict or halt.
It found two ways in which a path that turns slow little by little breaks the bound of 2 s, and one gap in the manual.

## Method

A driver of its own ran real node processes, called them through the SDK, and recorded each call and its answer. At the end of a run it sent every record again, and each saved or refused offer, take, transfer, issue and close of a credit.
The runs shared three cores. The machine has 32, and others kept its load between 13 and 84, so a wait near 2 s says little.

| promise | check |
|---|---|
| A deadline gets a wrong verdict only if the signer's clock and half of the voters' are wrong together. | The driver knows the true time. No lapsed offer is taken, no bill moves under an open offer, and no open credit closes. No valid one of these is refused. |
| A read is right about a deadline, or has `clocks_disagree`. | Each open bill and credit is read at each step. |
| An offer runs from its date. | Its end is at most 30 s early and 5 minutes late, give or take the call's time. |
| With right clocks nothing waits. | No valid write is "not now" then. |
| A write is saved once, and "saved" and "refused" stand. | Each repeat gives the first position or rule. |
| Receipts verify, and a linearizable read is fresh. | One write in ten is verified from the genesis, and read back. |
| A write is saved within 2 s. | In the runs on slow paths, a majority always has sound links. |

## Clocks

Nodes ran as `tidewater-faults node`, which is the production node on a clock that can be set. Members set `Options.Clock`. An outage killed all nodes and moved every clock on. Five members wrote 20 times a second.

Twelve seeded runs had 3 to 6 voters, and four of them began under version 5 and voted. Any number of voters, and up to two members, were wrong by 2 minutes to a year, either way.
Clocks jumped in running nodes or across restarts, leaders were killed, and outages lasted from 4 minutes to 100 hours.
All 4,351 calls and 5,106 reads that turned on a deadline were right or undecided, and all 9,143 repeats held.
These runs were not judged by the bound of 2 s: their worst wait, 5.2 s, includes the driver's own restarts of all nodes.

| scripted run | result |
|---|---|
| All voters and all members start 20 hours fast. The clocks are set, and the members vote on time. | Deadlines passed early, which is a stated limit. Takes by right clocks then waited, and none waited after the vote. |
| A bare majority of three has one voter 5 hours slow, and then 3 days fast. | Deadlines between its clocks waited, as the manual says. |
| The vote for version 6 comes while half of the voters are 3 days fast, or after an outage of 900 hours. | It passed, and every verdict was right. |

In one run, deadlines were still disputed 3 s after a member's fast clock had been set. That fits the 10 minutes for which a reading counts.

## Slow paths

Six or seven unchanged nodes ran on real packets, in three regions that were 80, 160 and 180 ms apart. Each region's client wrote 33 times a second.
In each of 38 rounds a delay of 0.3 to 3 s came on for 10 or 20 s, one way or both. All 57,528 writes were saved once, and 5,751 reads from another region were fresh.

| what turned slow | how | worst wait | load |
|---|---|---|---|
| the leader's links to all voters, to the far ones, or to everyone; or its region's links | at once, in four steps, gradually, or on and off | 1.4 s | 13 to 48 |
| the same, while a killed or paused neighbour of the leader returned | at once, in steps or gradually | 2.0 s, just within the bound | 33 to 66 |
| the clients' paths to the leader | at once or in four steps | 0.6 s | 40 to 65 |
| the links between the leader and one other region | at once | 0.9 s | 51 |
| a client's path to its entry node | gradually | **3.8 s** | 27 to 73 |
| the links between the leader and one other region | gradually | **10.1 s** | 30 to 65 |

## Finds

1. **A region waits behind a link that creeps.** Only the links between the leader and one other region's nodes turn slow. The other voters are a majority, and all paths of that region's client are sound.
   At 2 s each way or 3 s one way, reached in 10 s, its writes waited 5.5 to 6.9 s. At 1.5 s each way, reached in 6 s and then held, they waited 7.3 and 10.1 s. All seven such rounds were late, and only in that region.
   The cause is not known, and it is not that of the next find. It may be `late-under-creep`, which gives 3.2 s.
2. **A client that writes steadily stays on a path that creeps,** although other nodes are beside it. Its writes wait for the whole round trip, and did so for all of the 14 s that the delay was held.
   Eight of ten rounds were late. In the other two the lead had moved, or the client had already met sudden delays at that node.
   `lineWatch.slow` takes the late acknowledgements of small writes for an upload on a narrow line, so `checkFitness` never counts a stall. In a build where it always says no, the same three kinds of round waited at most 1.3 s, at a load of 83. That shows the cause, and is no fix, since narrow lines need it.
3. **Setting slow clocks is not enough.** After an outage, four voters started 20 minutes slow, and were then set right. Each took that for a jump, so every offer was still "not now" 45 s later. A restart ended that at once.
   [Ledger time](../../docs/time.md#the-voters-clocks) gives this rule for jumps, but also says "Set the wrong clocks. Nothing else is needed."

## Not tried

No run lasted the hour that ends a hold. None had gateways, a change of nodes, wiped disks, 12 voters, or programs of 0.5.0. The nodes' ledgers were not compared entry by entry.

The first twelve runs on clocks were void, because the driver closed the pipe that sets a running node's clock, and that ends the node. The same seeds were run again once it was mended.
