# Writes are late after a leader that has lied falls silent

**Found by** the fault suite's scenario `dishonest`, with four voters between regions.

**Two causes are fixed.**

- Voters gave way to the campaign of a proved liar, which they would never elect. `contends` now leaves it out. `TestNoCampaignGivesWayToAProvedLiar` fails without that.
- A client never leaves the leader for a stall, so the liar's own clients began to count their stall only once it was deposed. A client now leaves a node that fell silent as the leader, as soon as another node knows of a new one.
  In `TestAClientLeavesASilentLeaderAsSoonAsAnotherLeads` the write is saved 429 ms after the election, and 629 ms without the change. The cost is that such a client avoids an honest former leader for 2 s too.

Each run below has twelve lies. All were on six cores of a crowded machine, and most ran beside the simulator at a low priority.

| code | spells with late writes | late writes | worst wait, s |
|---|---|---|---|
| before | 8 | 484 | 2.42 |
| the voters' change | 7 | not counted | 2.36 |
| and the client leaves a deposed leader at once | 1 | 2 | 2.21 |
| it leaves only once another node knows of a new leader, so that it never gives up its only node | 4, then 1 | 8, then 1 | 2.46, then 2.002 |

**What remained then.** The next leader wins about 1.15 s after the lie: 0.47 s of stories and silence, 0.18 s to prove them, 0.35 s to disown one and gather pre-votes, and 0.17 s for the votes.
A client of the liar must then still open a connection to a far node. In the last two runs the latest write of every late spell was a refusal, which goes to a second node after that.

We did not stop voters from giving way to the lost leader, or limit them to once. The liar of this scenario sends no campaign while it lies, so neither could be measured.

A second node now [confirms most refusals from its own state](../../decisions/second-opinion.md), which has not closed the case. On two or three cores, runs gave 2.46, 2.49 and 2.52 s, against 2.28, 2.01, 2.29 and 2.16 s without that change and [the client's new choice of node](../../decisions/going-back.md).
So those may cost this case 0.3 s. With only the test of a node that has been away turned off, runs gave 2.04 and 2.42 s, and with only the second opinion off, 2.29 and 2.63 s, which does not tell the cause.
These clients have no second node near. Their latest writes are mostly the losers of races, whose rule changes to a conflict between the two nodes' answers, so that the write must still be sent again.

## Closed

The traces of the latest writes showed three more causes, all in the client.

1. A race's loser was refused by one rule at the first node, and as a conflict at the second, so it went to the leader again. The first node is now asked once more, which costs no trip.
2. The nearest second node was often the liar, which cost 0.5 s. If that node is far, another is now asked beside it.
3. The liar names its successor, and the client then counted its silence afresh. So it stayed for another 300 ms. We had put that time down to opening a connection, which was wrong.

| code | worst wait of each run, s |
|---|---|
| before | 2.52, 2.07 |
| 1, and the leader as the other node | 1.98, 2.16; on 8 idle cores 2.10, 2.01, 2.13 |
| 1 and 2 | 1.86; on 8 idle cores 2.10, 2.03, 2.03, 1.84 |
| all three | 1.80, 1.79, 1.70, 1.66, 1.90 |

Unless a row says otherwise, runs had three cores of a busy machine.

**Tests.** `TestARefusalThatTurnsIntoAConflictNeedsNoSecondCommit` and `TestAnotherNodeConfirmsARefusalIfTheNearestIsFarAndSilent` are new, and `TestAClientLeavesASilentLeaderAsSoonAsAnotherLeads` allows three round trips less.
The same run is now part of `TestLateWritesStayFixed`, which excuses no wait.
