# An independent record of the core, with clock jumps and faults during changes

The commit is ca586779 (0.4.0). A model that wrote none of the code ran the unchanged programs as separate processes, on one machine, for about 45 minutes.

Thirteen recorded runs hold 1,286,370 calls and 663,523 receipts of plain writes. They cover 86 changes of voters, 78 changes of members, 102 clock jumps, and 76 pairs of faults that began
as a leader logged a transition or a handover. No saved write was lost. There was no fork, wrong order, stale linearizable read, backward session or signature from outside the set.
Five new bugs were found. Two move ledger time, two leave a client without service, and one is a false status. None loses data.

## Finds

Each has a script and a control. Every control held in 2 of 2 runs.

| name | promise | what happens | showed |
|---|---|---|---|
| `rec5-small-steps-carry-time-off` | P22 | Running voters' clocks go ahead in steps of 4 minutes, and are set right after 11 s. Ledger time is left 2 hours ahead, though three members had the right time. No node warns, and a fresh offer is refused as lapsed. | 4 of 4 |
| `rec5-joiners-drop-members-clocks` | P22 | A joiner drops the clock of a client whose key it does not know yet. Three new voters whose clocks are 5 hours ahead then move ledger time by 5 hours. | 3 of 3 |
| `rec5-retiree-hides-new-nodes` | P50, P8 | A node that was down while it was replaced comes back under a new leader. It never tells its client of the replacement, so all writes of a client that reaches only its member's nodes fail. | 4 of 4 |
| `rec5-retired-guide-strands-client` | P50, P37, P38 | A client is given another node before its only one retires, as the manual says. After a third node restarts, its checked reads fail until the retiree is switched off. | 3 of 3 |
| `rec5-own-node-status-calls-ledger-dead` | P178 | With no fault, `status` tells a member that reaches only its own node that writes wait, exits 3, and points to a recovery. | 4 of 4 |

The first two and the last came from reading the code, and are new causes of kinds that are already known. The other two first showed in the record.

## How the record was made

The load and checker are an earlier tester's. This tester added clock faults, pairs of faults during changes, the replacement of all voters in one vote, promoted observers, two lost disks at once,
failed writes, exhausted file descriptors, and a check that no receipt is dated ahead. That is `rec5-driver`. The checker caught all 40 faults that were planted in the record of run 8.

A clock was shifted inside one process, and the machine's clock was never touched. One node's clock, or the clients', jumped by 2 s to 10 years either way, or back to 1970.
All nodes' clocks jumped back by 2 s to 10 years, or ahead by 6 minutes to 10 years. Each jump lasted 2 to 15 s, beside the other faults.

## The runs

Every run had six cores of a shared machine with 32. "Load" is the machine's load average at the start and the end, and "idle" is for those six cores. The scripts of the finds ran on the same cores during several runs.
"Usual" faults are kills, stops, pauses, quick restarts and cut links. "Pairs" are two faults at a transition or handover, mostly drawn from those, from lost and old disks, a kill of all nodes,
a cut between the sets, and clock jumps. The worst wait counts only time with connected majorities, for clients that reach all nodes and then for those that reach one.

| run | voters | seconds | calls | changes of voters, members | faults | load | idle | worst wait (s) | result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 6 | 100 | 98,929 | 8, 7 | usual, lost disks, kills of all; with gateways | 5, 43 | 36% | 1.2, 1.9 | Only known bugs. |
| 2 | 4 | 100 | 76,273 | 1, 1 | usual, 11 jumps; with gateways | 43, 49 | 59% | 0.6, 0.7 | Only known bugs. The driver proposed a set of two voters, which was rightly denied, and ended its votes early. |
| 3 | 4 | 120 | 59,904 | 9, 8 | usual, 10 pairs, 2 jumps | 49, 38 | 54% | 0.7, 3.5 | Led to the find of the retired guide. |
| 4 | 3 | 120 | 43,744 | 9, 8 | 9 pairs, 7 jumps, damaged disks, shunning, firewall resets | 38, 55 | 79% | 0.6, 45 | Led to the find of the retiree that hides new nodes. |
| 5 | 7, in 3 regions | 120 | 43,665 | 7, 6 | usual, 7 pairs, 3 jumps | 55, 66 | 52% | 1.5, 1.5 | Only known bugs. |
| 6 | 4, after 1.1 million entries | 130 | 45,875 | 7, 6 | usual, lost disks, 6 pairs, 5 jumps | 69, 61 | 48% | 0.5, 0.6 | Only known bugs. |
| 7 | 12 | 50 | none kept | | as run 12 | 61, 68 | | | No verdict. The driver's proxies used up its file descriptors. |
| 8 | 3 | 150 | 70,708 | 10, 9 | three at once, damaged disks, 13 pairs, 19 jumps; with gateways | 68, 72 | 51% | 0.6, 5.5 | One late client, the first lead below. |
| 9 | 6, at about 4,000 writes/s | 100 | 568,569 | 6, 5 | usual, 3 clones or restored machines, 3 pairs, 8 jumps | 72, 45 | 36% | 1.2, 1.1 | Only known bugs. |
| 10 | 4 | 120 | 61,992 | 5, 4 | failed writes, no file descriptors, 3 pairs, 8 jumps | 45, 59 | 38% | 1.1, 2.6 | The late clients' one node had retired, which the manual excuses. One start failed because its port was in use. |
| 11 | 7 | 120 | 48,510 | 6, 6 | two lost disks at once, 7 pairs, 9 jumps | 59, 45 | 41% | 1.6, 1.9 | Only known bugs. |
| 12 | 12 | 120 | 54,868 | 5, 7 | usual, 5 pairs, 13 jumps; with gateways | 45, 57 | 40% | 1.5, 1.1 | Only known bugs. |
| 13 | 4, in 3 regions, 0.5% loss | 150 | 66,973 | 6, 5 | usual, 4 pairs, 10 jumps; with gateways | 57, 37 | 59% | 4.4, 5.4 | Nothing committed for 5.5 s after all clocks jumped back 20 minutes. Exception E14 admits that. |
| 14 | 5, after 1.1 million entries | 130 | 46,360 | 7, 6 | two lost disks at once, failed writes, 9 pairs, 7 jumps | 37, 56 | 41% | 1.2, 3.3 | Two late reads, the third lead below. |

The known bugs that showed are `rec4-timeout-borrows-needs-approval` in every judged run, `rec4-late-copy-overwrites` in six, and `rec4-early-approval-refused` in two. So every run exited 1.
The first two were recognised by the name of the failed check, and their cases were not read one by one.
The checker first called the promotions of runs 3 and 4 unvoted, since its model lacked observers. With those added, the same two records passed that check.

## What the record could not check

It bears on P1 to P10, P12, P13, P15 to P17, P22, P23, P25, P31, P38, P41 to P48, P50, P51, P130, P131, P133, P134 and P136, and in part on P11, P18, P21, P24, P33, P140 and P178.
Its load also checks parts of trade, lists, feeds, dual control and the gateway: P58 to P65, P68, P69, P73, P82, P85 to P88, P90, P91, P95 to P98, P100, P102, P104, P116 and P117.

- It did not reach the promised sizes and rates (P11, P14, P57, P190), and had no flood or bound on memory (P19, P40, P49, P180).
- No node lied (P26 to P29, P34 to P36, P39, and most of P24).
- A killed process kept its unsynced writes, so a true power cut (P15) was not tried.
- No clock was wrong for an hour, and no monotonic clock was changed.
- It does not judge needless elections, the stop of a copy, the wire's codes or the links (P20, P30, P52 to P56).
- It has nothing on HSMs, the console, founding, vouching, accepted losses, buckets, recovery, upgrades, or the remaining promises of documents and auditing.

## Leads left

1. In run 8 a voter was cut off from the leader during a change. Its only client seems not to have learnt of the new node, which was its only way to the leader, and waited 5.5 s. The cause is probably that of `rec5-retiree-hides-new-nodes`.
2. In run 13 followers refused an entry that had been rightly dated just before all clocks jumped back, under three leaders in a row, and took it after 5 s. `clock.committed` seems to lower `lastAgreed` at a commit that follows the jump.
3. In runs 13 and 14, clients with one node waited 2.2 to 4.3 s during changes of nodes. Some of those nodes were retiring or had lost disks. The waits were not traced.
4. `node move` accepts a wrong address. A member that reaches only that node then cannot send the correction with the same profile. This was seen once.
5. By the code, voters that boot with the time of their last shutdown, and are then set right, keep ledger time behind for an hour. The members' right clocks do not shorten that.
6. By the code, a client that reaches its own node and one other can keep a detour to its own node for ever, so that its writes do not return there (P38).
7. By the code, a guide that has a leader but lags turns away a key that was added meanwhile.
