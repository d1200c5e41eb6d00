# An independent check of writes' outcomes in 0.5.0

A model that wrote none of the code tested commit 5c6bcafc for about 25 minutes, on the unchanged programs. It had 6 of 32 cores on a shared machine.
Its own runs and builds overlapped on those cores. The loads were a few hundred entries a second, far below the peak, and have no seed.

No saved write was lost, and no history forked. Six bugs were found by reading the fixes. Two are regressions for clients of 0.4.0, and one more has a new false refusal.

## Finds

Each has a script that showed the bug at least three times, and a control that holds.

| name | what happens | in 0.4.0 |
|---|---|---|
| `out5-old-client-fences-itself-off` | On new nodes with no fault, a client of 0.4.0 gives a put up and sends it again with another. Its own fence then stops its next put for 10 s, and that fails. | no |
| `out5-old-client-stalls-while-time-stands` | New nodes restart with clocks 2 minutes slow. Puts of 0.4.0 on an existing record then time out one after another. It showed after 6 of 7 such restarts of a ledger that had been idle for 15 s, and after none of 3 with less idle time. | no |
| `out5-successor-refused-repeat-is-approved` | A successor's repeat that was filed before the vote is called refused. Its approval then draws a second time. | the second drawing, but not the false refusal |
| `out5-successor-same-request-draws-twice` | A successor that is the nominated bank repeats the leaver's request unchanged, and draws twice. | yes |
| `out5-successor-repeat-overwrites-record` | A successor's repeat of a put is saved again, over a later value. | yes |
| `out5-dossier-refused-after-saving` | For a bill with over 1,000 changes, `bill dossier` says "refused" after it has saved its certification. | yes |

The first two have one cause: the leader applies the new rule for fences to clients that cannot renew their expiry.
The fourth and fifth contradict the changelog's sentence on successors, but not the narrower one in docs/trade.md.

## Recorded runs

"Load" is the machine's load average at the start and the end. The usual faults are drawn two at a time: kills, stops, pauses, handovers, wiped and restored disks, isolation, one-way cuts, bad links, splits and blackouts.

| run | nodes and clients | size | faults | load | result |
|---|---|---|---|---|---|
| 1 | 4 new voters, 14 gateways, an HSM, dual control and a succession | 100 s, 22,687 writes, 18,864 reads | nodes killed, paused and cut off; gateways, the HSM and a feed killed or paused | 32 to 49 | No breach. This checker does not judge waits. |
| 2 | 6 new voters; SDK, gateways and commands | 100 s, 69,148 calls, 31,411 entries | the usual; 35 elections, 7 changes of voters | 39 to 40 | 83 checks held, and the worst wait was 1.6 s. One failed by the tester's mistake: the adapted load gave both "endorse" and "possession only" in 30 offers. That was corrected for later runs. |
| 3 | 3 old and 3 new voters under version 4; new clients | 100 s, 70,148 calls, 30,871 entries | the usual; 17 elections | 36 to 55 | All 81 checks held. The worst wait was 0.9 s. |
| 4 | 4 new voters under version 4; SDK of 0.4.0 | 100 s, 48,248 calls, 19,376 entries | the usual; 31 elections | 54 to 78 | Four writes waited 2.2 to 6.0 s: see the leads. 45 unknown results lacked `MayBeSaved`, which is the old client's known bug. The other 72 checks held. |
| 5 | as run 6 | none | | 68 | The driver crashed at once on a flag that the tester had set too low. There is no record. |
| 6 | 4 new voters in 3 regions; SDK, gateways, commands, and clients with one node | 150 s, 90,541 calls, 36,867 entries | kills, pauses, cuts, wiped disks, power cuts and clock jumps, mostly at the leader; 50 elections, 7 changes of voters | 22 to 50 | All 84 checks held, among them 2,130 checks for a late copy. The worst wait was 1.4 s. |
| 7 | a control for run 4, with everything of 0.4.0 | 100 s, 47,383 calls, 19,431 entries | the usual; 24 elections | 22 to 75 | The worst wait was 0.7 s. The checker found both known bugs: 10 late copies, and 21 results without `MayBeSaved`. |

## The eleven fixes

All eleven scripts hold. That of `rec4-timeout-borrows-needs-approval` first met a port in use, and then held in its own network namespace, after 52 pauses of a leader.

These further tries found nothing:

- A late copy from a paused leader, after all other nodes were killed and restarted, with and without time to save their state (8 rounds).
- Offline approvals of a presentation, a withdrawal and a certification, each then repeated by the new and the old command.
- A draft whose key was revoked, before and after another key's approval.
- A dossier written to a folder, a missing folder, an overlong name or its own inputs, and with a full standard output.
- Callers that hang up on a gateway of 0.4.0, and retry the same put alone.

## internal/lab/sim/sender_test.go

It is stricter than at ca586779. This is by reading; the simulator was not run. Two lines of code changed, and no limit, timing, workload or seed.

- `checkOrder` now holds later writes behind every write that is in the ledger. Before, it counted only those whose caller had been told "saved".
- The stand-in client now passes `CutShort` to the outbox, under the same condition as the real node and client.

It models only the new client, so it cannot see the first two finds.

## Leads left

- Run 4's four late writes were all in chains of puts that are given up early, while no single write waited over 0.6 s. That fits the first find, but was not traced. The cores were 1 to 2% idle for three of them.
- A repeat by a successor on 0.4.0 is still saved twice, as the journal says. The README's list of "all the open bugs" lacks that, and the old client's wait behind another client's fence.
- A succession that is applied between `checkInheritedRef`'s read and the write should save the repeat twice.
- A bulk issue may call a line refused while an unanswered copy of its earlier issue or filing is still under way.
- While ledger time stands, a renewed expiry can pass what a restarted leader assumes of fences.
- Not tried: a member with more fences than a node remembers, nodes upgraded during the load, changes of voters with mixed releases, and the peak load.
