# A leader's failure with twelve voters in three regions

This follows [failover.md](failover.md). **The goals** for the worst wait are 0.5 s when the leader is killed, 0.8 s when it goes silent, and 1.2 s when its region is cut off or the nodes are changing.
One run of the fault suite had taken 2.29 s, with exactly seven voters left. Its first commit came 1.4 s after the election, and nobody knew why.

**The election meets the goals in the simulator. Real processes meet some of them.** [The last section](#at-peak-load) has the latest runs, and the table here the first ones.

| worst wait, s | killed | silent | region cut off |
|---|---|---|---|
| the simulator, 40 seeds | 0.34 | 0.63 | 0.94 |
| the same while 2 or 4 voters retire | 0.62 | 0.94 | 1.03 |
| real processes at 10,000 writes/s on 14 cores, three runs, before the fixes | 0.78 to 0.94 | 1.08 to 1.33 | 1.93 to 3.01 |
| after the SDK's fix, at 5,000 writes/s, one run with a load average near 90 | 0.85 | 1.23 | 1.44 |
| the same as two voters retire | 0.95 to 1.17 | 1.67 | 1.42 |
| the final code at 5,000 writes/s, one run with a load average near 55 | 0.60 | 1.12 | 1.49 |
| the final code at 3,000 writes/s as two voters retire, one run near 45 | 0.58 and 0.85 | 1.29 | 1.31 |

The real runs are `tidewater-faults regions --voters 12 --scenario failover`. For the trace, each node logged its streams every 25 ms, and each slow write logged its attempts.

## Most of the excess was in the SDK

In the run of 3.01 s the new leader committed 0.92 s after the fault, as in the simulator. We had expected cold links, and the trace showed them nearly idle.
The latest writes were those on busy keys. Such writes follow one another in a chain of requests, and after a change of leader the whole chain came back with "not now".
The SDK then sent it again one piece in each round trip. That was a fault of this release's new [outbox](outbox.md), which now joins the pieces.

A write that follows another still comes back to its client once after a change of leader. That costs a round trip, so the farthest region cannot meet 0.5 s: its floor is 0.40 s, and the round trip 0.18.

## Two elections in a row

In a run at 3,000 writes/s, the leader was paused between a deciding vote and its transition, and writes waited 2.6 s. A voter that was to retire won the election, began the transition,
and passed the lead on 0.64 s after winning. Writes on busy keys were then on their second or third attempt, and sat out the next election too.

Campaigns ranked a leaving voter last only once the transition was in its log. Now the vote is enough. And a leaving leader that wins all the same waits eight round trips before it passes the lead, not four.
Neither change has a test of its own. The same run then had a worst wait of 1.31 s, but on a less crowded machine, so that is no measure of their gain.
The first run with retirements had a wait of 4.9 s outside its failures, at a load average of 115, which we did not trace.

## A bare majority

`TestFailoverToABareMajority` fails five of twelve voters around an election. Its worst of 120 seeds was 1.47 s in all, so dead relays alone do not explain 1.4 s after the election.

On real processes we then paused three voters for 2 s. As they woke, we paused the leader and three more, and killed a fifth during the election. The worst wait was 1.9 to 2.3 s, and the first commit came 0.6 to 0.8 s
after the election, or up to 1.1 s on crowded cores. The trace showed why. Every commit needed the three that lagged, and each began the term with a window of 1 MiB, which doubles in a round trip.
So 3 MB took three round trips of 180 ms, with the links idle for much of that time. The run of 2.29 s also had a bare majority just after other faults. We take this to be its cause, but cannot show that, since it has no such trace.

The window is small at first so that uncommitted entries do not queue in a cold link, ahead of their certificates. That reason does not hold for a laggard: it gets committed entries with their certificates, and nothing can commit before it has them.
So a laggard that commit needs now gets the whole window at once. In the simulator the first commit then takes one round trip.
On crowded cores it took 1.12 and 0.53 s, against 1.05 and 0.70 without the change, so **no gain has been shown on real processes.**

## At peak load

We then ran 25,000 writes/s, and split each failure's waits by the client's region and by when the write was made. That showed at once what the worst wait alone had hidden.
The new leader was elected after 0.18, 0.47 and 0.70 s, and the median write waited no longer than the distances explain. All the excess was in a fifth of the writes.

The runs below had 16 cores of a crowded machine, and most kept their files in memory, since other work stalled the disk. One run on that disk, with syncs of 3.5 s, had waits of 16 s. Each pair of figures is from one run before and one after.

| change | what it gained by itself |
|---|---|
| **Chains survive an election.** The entry node tells the new leader which earlier requests the last one had settled, and as of which root entry. It also sends batches again in their first order. | For writes from the farthest region that met the failure, the p90 fell from 556 to 406 ms (killed), from 1,061 to 749 (silent) and from 1,099 to 957 (region). |
| **A later conflict is told at once.** Such a refusal had been cut short, which also held back the chain behind it. | In a calm run with 4 voters, requests that went again fell from 95 to 10. |
| **Recalled requests are joined,** up to 12 KiB. A client whose region was cut off had sent hundreds of small ones again over cold connections. | Its worst saved write fell from 1.76 to 1.42 s, but its median rose from 1.13 to 1.33. A later run had 1.77 again, so the gain is not certain. |
| **Laggards forage.** A voter that doubts its leader fetches committed entries from the first voter whose pong shows a much longer log. | With seven voters left and three 5 s behind, the first receipts came after 1.6 s, not 2.3. |
| A voter that has only just caught up no longer passes for a slow disk. | That had cost an election in one of the first two rounds, and did in no later one. |

The laggards' trace showed them idle for the first second, and then taking 130,000 entries a second over a cold link. A forager keeps its supplier through the election, and the new leader feeds it too. We did not have
the vote name that supplier. It would save the second copy, but that copy warms the link that the next entries need.

**Tried and dropped.**

- Reading only as much for a laggard as its link had room for. The reads came so often that the window filled all the same.
- Letting a client leave a region that is cut off with no grace. It then left 45 ms after the election, but its writes waited behind everyone's backlog, and the worst wait stayed.
- We did not have the SDK send its chains again when it hears of a new leader. The farthest region hears that a round trip after its entry node has forwarded them.

**Where it stands.** These are the worst waits of saved writes, in seconds, in every run that had all of these changes. One is from a machine of 32 cores with a real disk.
Two more runs there had a host so starved that writes waited 6 to 11 s between the failures, and are left out.

| fault | goal | runs |
|---|---|---|
| killed | 0.5 | 0.40, 0.40, 0.47, 0.71 |
| silent | 0.8 | 0.74, 0.77, 0.88, 0.92 |
| region cut off, clients elsewhere | 1.2 | 0.96, 0.97, 1.04, 1.05 |
| region cut off, its own clients | 1.2 | 1.42, 1.47, 1.53, 1.77 |
| killed as two voters retire | 1.2 | 0.45, 0.47, 0.54, 0.57, 0.83, 0.97 |
| silent as two retire | 1.2 | 0.96, 1.01, 1.31, 1.35 |
| region cut off as two retire, clients elsewhere | 1.2 | 1.12 to 1.20 in six |
| the same, its own clients | 1.2 | 1.29 to 1.63 in six |
| seven left, three 5 s behind (`--scenario bare-majority`) | 2 | 1.36, 1.62, 1.68, 1.95 |

**What remains.**

- A refusal from an untrusted node takes up to 0.4 s more than these, and so broke the 2 s in both runs of the last row (`refusals-after-failover`). The second node sends it to the leader again. It could judge it by its own state instead, which needs a new call.
- The clients of a region that is cut off cannot do better than 1.1 s, since they learn of the election only afterwards, and each commit then takes 270 ms. The rest is one more commit, behind the backlog on the new leader's cold link.
- In the two late runs of a silent leader, a retiring voter won, and passed the lead on. The late writes were from its region, just before it retired. We did not trace them further.

**A paused leader on one site** had cost 448 to 935 ms on a busy host. On cores of its own it cost 366 to 454 ms in six runs, of which the election took 260 to 305.
On the starved host, four runs had 372 to 526 ms and two had 3.2 and 4.6 s, though those elections too ended within 350 ms. So we put the long waits down to a backlog that such a host drains slowly, and not to the election.

## Changes that are not in 0.4.0

These missed the release. The runs had 12 voters at 25,000 writes/s in batches of up to 16, with 0.1% loss, on 16 cores of a crowded machine and with files in memory.
Two runs before and two after met all six faults. Times are the worst waits of saved writes, in seconds. The changes were timed only together, unless a row says otherwise.

| fault | before | after |
|---|---|---|
| killed | 0.57, 0.54 | 0.43, 0.44 |
| silent | 0.88, 0.80 | 0.77, 0.79 |
| region cut off, its own clients | 1.31, 1.96 | 1.41, 1.46 |
| killed as two retire | 1.11, 0.80 | 0.81, 0.87 |
| silent as two retire | 1.97, 1.21 | 0.96, 0.98 |
| region cut off as two retire, its own clients | 1.54, 1.33 | 1.76, 1.40 |

| change | why, and what came of it |
|---|---|
| A link begins with parity. | A new leader's stream to a region stood still for about 250 ms. We infer a first lost packet on a link that had been idle, and so had no parity. With this change, three cases of `internal/lab/lines` fail. |
| A voter's first window is what its link carries in a round trip. | The trace showed the backlog held at the first 1 MiB for a round trip. |
| A client leaves a region that is cut off during the election. | Its writes left after 0.47 s, but **the worst wait stayed.** About 110 KB then waited on one cold TCP connection. |
| Those writes wait for more connections. | No gain. Dropped. |
| A client leaves a deposed leader, and no campaign gives way to a proved liar. | In `dishonest` with 4 voters, clients stayed 0.8 s with the liar, and voters waited for a rival that they would not elect. The worst wait went from 2.44 to 2.96, 2.50, 2.24 and 1.95 s as the rules grew. That is one run each. |
| An idle leader dates a root entry every 5 minutes. | The story of `slow-clocks-and-old-log` passes, and no check of dates is weaker. The first entry after a long outage is not covered. |
| A pacer forgets quick packets from before a cut. | Of 27 stories of a wide moment, 3 still cost an election. None did once a follower's pass also lapsed when its leader was prompt again. |
| A trial demands at least 64 KiB, not 128. | The story of `narrow-leader-little-wider` passes. With 50 KB/s against 80 a write still waits 2.86 s, so the issue stays, and needs a test of that case. |
