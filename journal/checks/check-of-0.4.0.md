# An independent record of release 0.4.0

A model that wrote none of the release made this check. It listed the promises of the requirements and the manual, recorded what clients sent and got back
while real node processes failed, and judged the record against each promise. It used a driver of its own, and not the fault suite. The driver is not in the repository.

**No saved write was lost, no history forked, and no read or outcome of a write was wrong,** in 20 runs with 2,296,954 calls, 1,428,027 receipts, 688 elections and 97 changes of voters.
Some refusals named the wrong position, which is fixed. The fix is the tester's own, and nobody else has reviewed it. **Writes took over 2 s in three runs, and reads in three.** The worst write took 3.16 s, by a known issue. The 45 s of run 12 were the driver's fault.

## The promises

| promise | from | the record fails when |
|---|---|---|
| A saved write survives crashes and changes of voters. | requirements | A receipt's entry is not at its position in the final ledger. |
| There is one order, and all roots and ledgers agree. | requirements | A certificate or root entry is no prefix's root, a node serves other entries or rows, a term has two leaders, or a write lands among entries that were committed before it was sent. |
| Receipts verify offline, and an export passes its audit. | requirements | A sampled receipt fails from the genesis alone, or `export`, `monitor` or `audit` fails. |
| Linearizable reads are fresh, and sessions never go back. | requirements | A read is below an earlier receipt or answer, of any client or of its own session. |
| Voters change only by votes, and outsiders never help commit. | requirements | A transition lacks its votes, or a certificate lacks a majority of each set or has another signer. |
| Writes commit within 2 s. The manual says so of reads too, and of clients that reach one node. | requirements | A call waits longer while [the majorities are up and connected](../../docs/promises.md#what-up-and-connected-means). |
| A read is exactly the state at its position, and feeds have no gap. | promises | A row, scan, list, history or page differs from a replay of the ledger. |
| A refused write never appears, a repeat is saved once, and only members cause writes. | promises | The ledger contradicts an answer, or the rules do not give a denial at its position. |
| Nodes come back from any disk, damage is never served, and changes finish. | promises | A node ends unprovoked, or 90 s after the last fault it is not ready, lacks an entry, or a change still waits. |
| Every term begins with a proved election. | threats | The election entry is missing, is for another log, lacks a majority of a set, or holds a mark that the log does not cover. |
| A voter never forgets what it has signed, whatever happens to its disk. | threats | It votes with a mark below a certificate that it signed and that a client saw. Rolled-back machines are exempt. |
| One machine that is restored with its counter does not harm an even set. | threats | Any of the above fails in those runs. |
| Another member's node is not believed alone. | threats | A client that reaches only such a node gets a linearizable read or a refusal. Or one that reaches two members' nodes gives up as `unconfirmed` before its timeout. |

The record of run 1 was spoiled in 25 ways, and the right check failed each time.

## The method

Twenty SDK clients send single and batched writes, races, repeats, bills, credits and votes, and read in every way. Six reach one node only, their own member's if it has one, and three
reach all but their own. Every link has a proxy. Two or three faults run at once, for 45 to 100 s, while votes replace voters. The leader is often felled at the deciding vote. There is no seed.

| faults | what happens |
|---|---|
| the usual mix | Nodes are killed, stopped, paused and cut off, also all at once. After the leader, a voter is felled in the election, or its winner. A minority loses its disks, logs or counters, or gets an old copy. Packs get flipped bits, are removed, or are copied in from other nodes. |
| disasters | Half of the voters, the leader not among them, lose their disks or logs together. Or all lose their counters. The operator then vouches, truthfully, where the manual asks for it. |
| snapshots | Over a million entries come first, so joiners and wiped nodes take snapshots, and packs merge. |
| regions | Nodes and clients are dealt to three regions, 40 and 80 ms apart. |
| upgrade | 0.3.0 founds the ledger. Its nodes are upgraded one by one under the faults, and the leader is felled at the vote for version 4. |

## Every run

All nodes and clients shared 6 cores of a busy machine with 32, and the tester's builds ran on them too. The load average is that at the run's start and end. Most runs had a few hundred writes a second.
The waits are the worst with the majorities up. The commit of runs 10 and 11 is the first fix below, before it was rebased.

| run | aimed at | voters | commit | load average | calls | elections | changes | write, s | read, s | findings |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Gateways | 4 | 8129840 | 45, 43 | 50,699 | 15 | 2 | 1.94 | 2.15 | 1, 3, 6 |
| 2 | Snapshots | 4, 6 | 8129840 | 44, 60 | 81,042 | 39 | 6 | 0.49 | 0.51 | 1, 2, 6 |
| 3 | Disasters | 4 | a10031c | 57, 68 | 70,023 | 43 | 6 | 0.56 | 0.69 | 1, 2 |
| 4 | Gateways | 12 | a10031c | 68, 52 | 62,863 | 48 | 6 | 0.85 | 0.93 | 1 |
| 5 | Upgrade, gateways | 4 | a10031c | 52, 79 | 80,666 | 12 | 6 | 0.98 | 1.61 | 1, 2 |
| 6 | Disasters, snapshots | 4 | 17e387f | 79, 72 | 53,123 | 37 | 4 | 0.56 | 0.73 | 1, 2 |
| 7 | Packs, 6,700 writes/s | 5, 6, 7 | 17e387f | 72, 48 | 693,380 | 39 | 5 | 2.17 | 1.21 | 1, 4, 6 |
| 8 | Rolled-back machines | 4, 6 | 17e387f | 48, 35 | 71,580 | 42 | 7 | 0.55 | 0.68 | 1, 2 |
| 9 | Regions, snapshots | 12 | 17e387f | 35, 42 | 56,842 | 42 | 4 | 2.29 | 2.68 | 1, 5 |
| 10 | Gateways, largest requests | 4, 5, 6 | f0ad998 | 45, 20 | 131,093 | 44 | 11 | 1.05 | 1.01 | none |
| 11 | Upgrade of 600,000 entries | 6 | f0ad998 | 20, 34 | 62,980 | 14 | 0 | 0.56 | 0.57 | none |
| 12 | Regions, elections | 12 | 63fcb5b | 34, 53 | 55,009 | 63 | 5 | 45.02 | 45.00 | 6 |
| 13 | Regions, disasters, rolled-back machines, gateways | 4 | 63fcb5b | 53, 51 | 70,430 | 30 | 6 | 1.41 | 1.58 | none |
| 14 | As 12 | 12 | 87b745a | 43, 51 | 59,472 | 65 | 6 | 1.15 | 1.31 | none |
| 15 | Packs, snapshots, disasters | 4, 6 | 87b745a | 51, 25 | 473,602 | 22 | 5 | 0.79 | 0.91 | 2 |
| 16 | Disasters, rolled-back machines, snapshots, gateways | 4, 6 | d6b8928 | 27, 17 | 53,371 | 34 | 5 | 0.50 | 0.50 | 2 |
| 17 | Gateways, disasters, rolled-back machines | 12 | d6b8928 | 17, 28 | 41,030 | 43 | 4 | 0.81 | 0.91 | 1 |
| 18 | As 17 | 12 | 02acd3e | 13, 14 | 35,073 | 27 | 2 | 0.72 | 0.90 | none |
| 19 | Upgrade, gateways | 4 | 02acd3e | 14, 19 | 41,034 | 11 | 4 | 0.52 | 0.95 | none |
| 20 | Snapshots, gateways | 4, 5, 6 | 02acd3e | 21, 27 | 53,642 | 18 | 3 | 3.16 | 3.34 | 3 |

## Findings

1. **A refusal gave a rule that did not hold at its position.** [It is fixed](../bugs/client/reviewed-refusal-names-early-position.md). It showed in each of the first nine runs. The first fix missed nodes that trail, which showed once, in run 17. Runs 18 to 20 have both fixes.
2. **Just after nodes have restarted, a refusal can end at once as "not now", with the rule `unconfirmed`.** The client's last dials of all other members' nodes had failed, so it took itself
   for one that reaches a single node, and advised trusting that node. That is read from the code. In run 15 it came during a change of voters, seconds after the last restart, and was not traced.
   It hit at most 9 calls in a run, and is not fixed.
3. A client's only node had no link to the leader in run 20, and its calls waited until that link was back. That is the known issue `own-node-cut-from-leader`. The read in run 1 fits it too.
4. A write at a client's only node waited 2.17 s after ten nodes had been killed at once. That node had 39,000 entries to replay and fetch, and newer writes then passed the backlog, as in `outage-backlog`.
5. **With 12 voters in three regions, writes waited 2.29 s and reads 2.68 s.** Just after a blackout two leaders in a row were paused, the second as it began a transition, and a voter was killed in the election. Exactly 7 of each set of 12 were left.
   The last election took 0.5 s, and the first commit came 1.4 s after it. **The cause of those 1.4 s is not known.** Runs 12 and 14 had 128 more elections in those regions, and did not show it again.
   Earlier in run 9 a read waited 2.26 s after an outage and two elections. Writes kept the bound then. A read that has waited long is put to another node less often, which may be why.
6. Three were faults of the driver. It did not know that a feed may give `UnknownKey`. It counted a call that had gone to two nodes, since the first retired meanwhile, as one with a single node.
   And it moved a client from a retiree to a node of which that client had not heard, and gave it no seed, so that all its calls timed out. Run 14 repeats run 12 with that mended. Nobody else has checked these three changes.

## Not covered

No node lied, and none was cloned. No power was cut, no packet lost and no clock wrong. No data folder had volumes of its own, so labels were tested only as far as restored and removed folders go.
Members did not change. Nothing ran at peak load or on separate machines. The rows to which reads are compared come from the system's own rules, so a wrong rule of trade would mostly go unseen.
