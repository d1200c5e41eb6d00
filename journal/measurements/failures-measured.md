# Failures between three regions: the final runs

The setting is that of [regions-measured.md](regions-measured.md): separate 8-core machines, 80, 160 and 180 ms apart, 1,500-byte packets, CUBIC, and 25,000 writes/s with a
signature on each. The leader is in A. Each figure is the worst wait of any write in one run, in seconds. The three runs are of af6c351, e5d8d76 and 0bb7262, in that order.
No answer was wrong, and none was unknown.

- Each run has a new ledger of about 240,000 entries, not the 7 million that were asked for.
- A blackout kills the processes, and so loses no unsynced data. Its wait counts from when a majority's ports are open.
- A silent leader is a stopped process. When its region is cut off, that region's clients reach only the other two.
- Single machines lost up to half of their processor time to other work on their hosts.
- 89f8e56 ran once for each figure. Its benchmark was changed to say when each second's last answer came.

| fault | load | goal | 7 voters | 13 voters | 89f8e56 |
|---|---|---|---|---|---|
| leader killed | spread | 0.6 | 0.51, 0.50, 0.43 | 0.39, 0.40, 0.41 | 1.59 |
| | in C | 0.6 | 0.57, 0.45, 0.37 | 0.39, 0.39, 0.46 | |
| leader silent | spread | 0.9 | 0.87, 0.86, **0.93** | 0.77, 0.90, 0.88 | 2.46 |
| | in C | 0.9 | 0.67, 0.77, 0.72 | 0.75, 0.77, 0.72 | |
| its region cut off | spread | 1.2 | **1.55, 1.53, 1.51** | **1.59, 1.54, 1.49** | 2.87 |
| | the same, B's and C's clients alone | 1.2 | 1.03, 0.98, 1.17 | **1.36, 1.23, 1.37** | |
| | in C | 1.2 | 1.00, 1.04, 1.11 | 1.14, 1.10, 1.08 | |
| killed while 3 of 7 retire | spread | 0.6 | **1.12, 1.03, 1.39** | | |
| silent while 3 of 7 retire | spread | 0.9 | **1.23, 1.33, 1.27** | | |
| region cut off while 3 of 7 retire | spread | 1.2 | **1.38, 1.39, 1.45** | | |
| A and its clients cut off for 8 s, from the healing | spread | 2 | | 1.79, 1.94, 1.78 | |
| blackout of 4 s | spread | 2 | 1.77, 1.91, 1.99 | 1.96, **2.23**, 1.96 | |
| blackout of 8 s | spread | 2 | **2.25, 2.54, 2.48** | **2.63, 2.87, 2.65** | 5.85; 13 voters 15.2 |

In another blackout of 89f8e56, C's benchmark did not end in time. In the runs of a killed or silent leader while 3 retire, the fault comes up to 0.3 s after the transition entry, and the
four that stay need all three regions. In those of a region, the cut comes at about the time of the deciding vote.

In these blackouts the leader appended 137,000 to 157,000 writes a second with 7 voters, at 34 to 42 µs of its machine each, and 119,000 to 129,000 with 13.
That is faster than in [the budget](../decisions/drain.md#the-budget-now), which was drawn before the last savings of processor time.

## The gap when a region is cut off

For the cut-off region's own clients, from samples taken eight times a second:

| s | |
|---|---|
| 0.08 | The write was under way. |
| 0.70 | B waits out the silence, and needs C for its pre-votes and its votes. |
| about 0.3 | Only then do these clients send to B, over new connections. B's and C's backlogs are there before theirs. |
| about 0.45 | All of that commits over the cold link from B to C, and the receipts return. |

Sending to the standby node before it knows a leader might save the third part. It was not tried. So this gap has not had the three attempts that would close it as a miss.

## The fault suite's waits past 2 s

These are the runs behind the [known issues](../../docs/known-issues.md). The figures for outages at 25,000/s are of 0.2.0. There each voter had a machine of 8 cores, in three regions, and all clients shared one in the farthest.

| cause | what happens |
|---|---|
| Too few cores. | Writes wait whenever the nodes and clients commit fewer than are offered, with or without a fault. With a whole network on one machine, waits were up to 13 s in `mixed` with 13 voters on 6 cores (1.3 s on 24), and 4 to 8 s in three runs with outages. At 25,000/s on 32 cores, a change of nodes while the leader fails gave 1.97 s with 7 voters, and 5.9 s with 13. |
| An outage under load. | The writes that piled up drain at the network's top rate, less what new writes take. At 25,000/s they waited 2.9 to 3.5 s after blackouts of 0.8 and 4.7 s, and up to 3.8 s after their clients' region had been cut off for 8 s. |
| An outage of a minute, at 25,000/s. | With the SDK's default timeout, writes waited 4.5 s. With clients that wait 90 s the backlog took 19 s, and new writes up to 9 s. |
| A link that is full. | At 2,000/s on pipes of 10 Mbit/s, on one machine with this release, writes waited up to 16 s behind the backlog of a far too narrow spell, and on 2 cores they timed out. A few hundred waited up to 2.9 s beside a joiner, or just after such a pipe had widened. |
| Some nodes on slow or lossy links, between regions. | Writes have waited up to 2.3 s, though the other nodes were a majority, and 4.2 s on crowded cores. A client whose near node turns narrow as an outage ends waits 1.8 s, and just over 2 s on crowded cores. |
| A client loses all nodes but one, just as that one is cut off from the leader. | It must find its connections dead, then find that node stalled, and then open [detours](../../docs/forwarding.md#detours). Between regions, a few writes have waited 2.1 to 2.9 s. |
| A leader whose own line turns narrow. | Writes wait until it has passed the lead: about 1.2 s on short links, 1.7 s on those of 160 ms, and up to 6 s on busy machines or if the first trial fails. |
