# A leader's failure with twelve voters in three regions

This follows [failover.md](failover.md). **The goals** for the worst wait are 0.5 s when the leader is killed, 0.8 s when it goes silent, and 1.2 s when its region is cut off or the nodes are changing.
One run of the fault suite had taken 2.29 s, with exactly seven voters left. Its first commit came 1.4 s after the election, and nobody knew why.

**The election meets the goals in the simulator. Real processes have not met them,** and we have no run of the final code on a quiet machine.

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

**Not built:** laggards could fetch from their neighbours while there is no leader. That would hide about 0.7 s more of their catching up.
