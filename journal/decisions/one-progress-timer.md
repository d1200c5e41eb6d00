# One progress timer cannot replace the rules for a failing leader

Each way in which a leader can fail has its own rule in [placement](placement.md), and bugs lie between the rules. PBFT has one timer instead, so we tried that in the simulator.

**The trial.** A voter gave its leader up once its oldest uncommitted root entry was 650 ms old, or the heartbeats said that a write had waited that long. It then ignored heartbeats for 700 ms.
An election still took a quorum of pre-votes. The patience doubled with each use, until 3 s had passed without lateness. All the old rules stayed in place.

| | without | with the timer |
|---|---|---|
| The leader's line loses 70%: seeds of 24 past 2 s | 17 | 2 |
| It loses 50% | 2 | 0 |
| `narrow-leader-little-wider` | 4.2 s | passes |
| `slow-leader-and-firewall`, whose commits take 530 ms | 3.0 s | 3.0 s |
| `faults-in-a-row` | 2.1 s | 2.1 s |
| All pipes are narrow, lossy or policed: seeds of 15 with a needless election | 0 | 5 |
| All lines are narrow for 6 s: needless elections | 0 | 3 |
| `trial-in-a-wide-moment`: needless elections | 1 | 2 |
| Tests that fail, of 68 about leaders and lines | 0 | 20 |

**Why we dropped it.** A few of those failures came from the rough trial, such as a leader that no longer sent its clients away. Most cannot be tuned away, and we tried no second patience.
A follower sees the same late entries whether the leader's line is narrow or every line is. The first case must cost an election within a second, and the manual promises that the second never does.
The timer also kept a needed voter from catching up in `TestLeadStaysWhileANeededVoterCatchesUp`, so that no write was saved. No rule was deleted.

**What we kept.** A late result starts the change, and a trial of another voter's line must confirm it. That one rule serves [a bad line](../bugs/links/leader-stays-on-bad-line.md) and [a slow one](../bugs/consensus/slow-leader-leads-on.md).
