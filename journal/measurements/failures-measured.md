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
