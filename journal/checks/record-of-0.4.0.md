# The last independent record of 0.4.0

This repeats [the third record](record-with-datagrams.md) on the release's final code, 7a2a23f5. A model that wrote none of the code made it, and then wrote the fix of finding 1.

**No saved write was lost, no history forked, no write passed an earlier one, and no read or outcome in the records was wrong.** That is of 12 runs with 2,655,416 calls, 2,057,443 receipts, 95 elections and 2 changes of voters.
Every ledger passed its audit. **The 2 s bound broke in both runs between regions,** and in none of the other ten. A separate trial of dual control found **one wrong answer, which is fixed.**

## The promises

These come from the project's brief, the README and [the page of promises](../../docs/promises.md).

| promise | the record fails when |
|---|---|
| A saved write survives crashes and changes of nodes. | The final ledger lacks a receipt's entry at its position. |
| There is one history, and receipts verify offline. | A node's ledger or a signed root differs from the checker's own tree, or a sampled receipt fails. |
| A write is saved once, and only if it was sent. A refused one never appears. | An entry repeats another, or every call for it was told that it cannot be saved. |
| A refusal or a "not now" is true. | The rules give another answer at the position that it names. |
| No write passes an earlier one of its client on the same document. | The ledger has them in the other order. |
| Reads are exact and linearizable, and sessions never go backward. | An answer differs from the replay, or is older than one that it must follow. |
| Lists, histories and feeds are whole. | One differs from the replay. |
| Nodes change only by votes, and only voters commit. | A transition lacks its votes, or a certificate or an election lacks a majority of each set. |
| The rules of trade, offers and dual control hold. | The ledger breaks the checker's own model of holders, caps, offers and approvals. |
| Ledger time never runs backward. | An entry is dated before the one that it follows. |
| A node with an old or empty disk catches up before it votes, and comes back. | It votes with a mark short of what it had signed, or is not ready 90 s after the faults. |
| With a majority up, a write takes at most 2 s, at any node. | A write or a linearizable read waits longer. |

The record of run 2 was spoiled in 33 ways, and the right check failed each time. No check was changed.

## Every run

Each run had 12 voters, and one or two faults at once for 10 to 22 s. Four plans are new, and aim at the last changes to the code.

- In *fences*, many calls give up early while links to clients go silent, so that the writes behind them go again in fences.
- In *relays*, followers in three regions are paused, wiped or slowed, and the leader's region is cut off, narrow or lossy.
- In *rush*, batches of 60,000 moves a second run while leaders die. The moves judge their own receipts, and are not counted as calls.
- In *upgrade*, a ledger of 0.3.0 is upgraded node by node under faults, and votes in version 4.

Nodes, clients and proxies had 16 cores of their own, except in run 14. The load average is that of all 32 cores, at the start and the end. The waits are the worst with the majorities up.
Regions were 80 or 160 ms apart and lost 0.5% of datagrams. Runs 1 and 2 were of 42d4f2c2, and the others of the final code.

| run | plan | load average | calls | elections | write, s | read, s | findings |
|---|---|---|---|---|---|---|---|
| 1 | Fences | 19, 36 | 187,012 | 5 | 0.70 | 0.48 | none |
| 2 | A change of voters, gateways | 35, 37 | 204,790 | 11 | 0.79 | 0.91 | none |
| 3 | Regions | 0, 8 | 144,460 | 13 | **3.84** | **3.59** | 2 |
| 4 | Elections | 7, 15 | 428,170 | 12 | 0.77 | 0.83 | none |
| 5 | 25,000 writes/s | 10, 19 | 373,727 | 10 | 0.66 | 0.68 | none |
| 6 | A change of voters, gateways | 14, 15 | 191,380 | 8 | 0.14 | 0.35 | none |
| 7 | Outages of 11 s | 12, 14 | 293,867 | 4 | 1.37 | 0.74 | none |
| 8 | Disks, gateways | 12, 19 | 159,325 | 14 | 0.56 | 0.51 | none |
| 9 | Relays | 16, 17 | 147,158 | 4 | **2.81** | **2.93** | 3 |
| 10 | Fences | 16, 17 | 191,308 | 8 | 0.56 | 0.87 | none |
| 11 | Upgrade | 15, 14 | no record | | | | 4 |
| 12 | Rush | 14, 16 | 76,354 | 4 | 0.49 | 0.45 | none |
| 13 | Relays, with the nodes of 41d0420e | 15, 21 | no record | | | | 4 |
| 14 | Upgrade | 21, 110 | 257,865 | 2 | 1.21 | 0.74 | none |

## Findings

1. **A saved write was said to await approval.** That happened when one key had saved it, and it was then repeated with `for_approval`. [It is fixed](../bugs/back-office/console-filing-saves.md), and nobody else has read the fix.
   The trial used a gateway and 3 nodes, and ran before and after the fix. Each time it also sent 200 such writes while the demand for approval came and went and a node was killed. All were filed, and none was saved.
2. **In run 3, the waits of faults in quick succession added up.** This is not fixed. Clients that reached every node waited up to 2.01 s for a write, and 2.19 s for a read. The longest waits were those of clients with one far node.
   - A firewall forgot all connections 1.6 s after the far links had been reset. The leader lost its majority, and the next was elected 1.3 s after that fault. It was killed 0.8 s later, and so was its successor. The write of 3.84 s waited through all three elections.
   - The read of 3.59 s waited through the last two of those, and through a third after a power cut at the winner. The other late reads, but for one, each spanned two elections.
   - That one took 2.61 s. A firewall forgot all connections 0.3 s after the leader was killed, and one far node then heard no leader for 3 s. Why it did not replace its link was not found.

   The new test `faults-in-a-row` shows the sum in the simulator, where three leaders that fall silent in a row stop all writes for 2.1 s. `slow-leader-and-firewall` lists the firewall's part, which no test reproduces.
3. **In run 9, a backlog met a narrow path.** This is not fixed either. The links of the leader's region gained 180 ms each way for 2 s, and it passed the lead on. The new leader's region then had 2.4 Mbit/s on each link for 0.8 s.
   Receipts were back at their full rate 0.8 s after the links had widened, and the last late write ended 1.7 s after that. Clients that reached every node waited up to 1.97 s. This matches `full-link` and `slow-links`, but no cause was proved.
4. The tester set two runs up wrongly, and the driver ended before any fault. Run 14 repeats run 11. Run 13 was not repeated, since the cores were no longer free.
   So **it is not known whether the last changes made the waits between regions longer.** Faults are drawn at random, and the third record's two runs with the plan of run 3 had writes of 2.07 and 3.05 s.

## Not covered

No node lied, no clock was wrong, no stored pack was damaged, and no unsynced write was taken back. No member joined, left or flooded the others. There was no bucket, recovery or successor, and nothing ran on separate machines.
The checker does not judge whether an election was needless. No run had both regions and peak load. The rows to which reads are compared come from the system's own rules.
