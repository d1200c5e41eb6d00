# A third independent record of 0.4.0

This repeats [the second record](record-after-the-outbox.md) after datagrams, enlistments, offers, dual control, proved conflicts, the faster drain of backlogs, and index rows that are made at the flush.
A model that wrote none of that made it. It took the promises from [their page](../../docs/promises.md), and from the pages on the SDK, trade and dual control.

**No saved write was lost, no history forked, no write passed an earlier one, and no read or outcome was wrong.** That is of 24 runs with 6,013,010 calls, 4,451,114 receipts, 202 elections and 18 changes of voters.
Every ledger passed its audit. **Some true refusals named a wrong position or rule,** by two bugs that are now fixed. **The 2 s bound broke in 4 of the 15 runs with 12 voters,** and in 3 of the 9 smaller runs on crowded cores.

## What was added

| promise | the load and the faults | the record fails when |
|---|---|---|
| Long links bear any fault of their datagrams. | The proxies now carry UDP. They lose, delay, repeat, damage or block datagrams, and change their source port. | Any check fails. |
| An offer locks its bill, passes it only by consent, and binds both sides. | Both sides' answers race each other, and lapses of 20 ms or more. | The ledger breaks a model of the manual that uses none of the system's rules. |
| A write that needs approval is saved once, by two keys, and never after its cancellation. | Three keys race to approve, cancel and renew. 6,418 approved writes were saved. | The same. |
| A transition follows enough enlistments. | Votes replace 5 to 8 of 12 voters. New nodes are killed, paused or wiped around the deciding vote, and the leader is killed too. | An enlistment is not signed by a new voter, or there are too few. |
| Lists are whole. | Up to 15,000 bills a second are issued or moved. | A node's index rows differ from the replay's, or those differ from the model's holders and instructions. |
| Clients of 0.3.0 keep working. | Three of them write, race and read in every run. They dial the nodes directly. | A check of their receipts, refusals, reads, sessions or waits fails. |

The order of writes on one key was compared for 2,691,184 pairs. The record of run 9 was spoiled in 33 ways, and the right check failed each time.
The three excuses that the second record had added were first narrowed, [as their reviewer asked](fault-tests-of-0.4.0.md).

## Every run

One or two faults ran at once, beside any change of voters, for 15 to 45 s. Runs 1 to 9 shared their cores with builds and tests. The others had 16 cores for their nodes, clients and proxies, but shared the disk.
The load average is that of all 32 cores, at the start and the end. The waits are the worst with the majorities up. With 12 voters, regions were 80 or 160 ms apart and lost 0.5% of datagrams, at about 4,000 writes/s.
Runs 19 to 24 repeat the check after both fixes.

| run | aimed at | voters | commit | load average | calls | elections | changes | write, s | read, s | findings |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Regions, changes | 4 | d07ef1a | 37, 34 | 42,555 | 6 | 1 | 1.05 | 1.34 | 5 |
| 2 | Regions, changes, gateways | 6 | d07ef1a | 32, 57 | 339,698 | 11 | 3 | 2.43 | 2.81 | 1, 4, 5 |
| 3 | Upgrade, regions | 4 | d07ef1a | 37, 55 | 128,052 | 2 | 0 | 1.07 | 2.62 | 1, 4 |
| 4 | As 2 | 6 | 7e1595f | 49, 32 | 319,047 | 17 | 3 | 1.66 | 1.75 | 1 |
| 5 | Outages of 11 s, regions | 4 | 7e1595f | 32, 21 | 662,541 | 7 | 0 | 2.90 | 1.87 | 1, 4 |
| 6 | As 2 | 6 | 1c580d7 | 21, 21 | 320,074 | 19 | 2 | 1.84 | 1.55 | none |
| 7 | `-race`, regions | 4 | 1c580d7 | 16, 16 | 37,326 | 14 | 1 | 1.80 | 1.77 | none |
| 8 | Snapshots, lists | 4 | 1c580d7 | 15, 20 | 322,982 | 13 | 1 | 0.93 | 0.73 | none |
| 9 | Changes | 4 | 5844eb1 | 15, 17 | 102,877 | 9 | 2 | 0.44 | 0.35 | none |
| 10 | Elections | 12 | a1a4d3f | 8, 27 | 408,312 | 11 | 0 | 0.81 | 1.00 | none |
| 11 | Changes, gateways | 12 | a1a4d3f | 20, 29 | 226,312 | 11 | 2 | 0.43 | 0.66 | none |
| 12 | Regions | 12 | a1a4d3f | 29, 25 | 140,417 | 7 | 0 | 2.07 | 2.01 | 3 |
| 13 | 25,000 writes/s | 12 | a1a4d3f | 25, 30 | 355,880 | 9 | 0 | 1.06 | 0.89 | none |
| 14 | Outages of 11 s | 12 | a1a4d3f | 28, 22 | 290,839 | 4 | 0 | 1.61 | 0.62 | none |
| 15 | Disks, lists, gateways | 12 | a1a4d3f | 22, 29 | 149,694 | 8 | 0 | 0.80 | 0.81 | 2 |
| 16 | Regions, only firewalls | 12 | a1a4d3f | 39, 46 | 138,531 | 3 | 0 | 1.69 | 1.92 | none |
| 17 | Regions, changes | 12 | a1a4d3f | 46, 47 | 164,294 | 8 | 2 | 2.35 | 3.62 | 3 |
| 18 | Upgrade | 12 | a1a4d3f | 46, 45 | 274,591 | 2 | 0 | 0.45 | 0.44 | none |
| 19 | As 15 | 12 | 4a94704 | 45, 46 | 162,184 | 6 | 0 | 0.89 | 0.99 | none |
| 20 | As 12 | 12 | 4a94704 | 46, 37 | 142,226 | 8 | 0 | 3.05 | 3.37 | 3 |
| 21 | As 11 | 12 | 4a94704 | 37, 41 | 201,921 | 5 | 1 | 0.56 | 0.57 | none |
| 22 | As 10 | 12 | 4a94704 | 41, 39 | 430,070 | 11 | 0 | 0.82 | 0.74 | none |
| 23 | As 13 | 12 | 4a94704 | 39, 37 | 360,950 | 7 | 0 | 0.47 | 0.50 | none |
| 24 | As 14 | 12 | 4a94704 | 37, 39 | 291,637 | 4 | 0 | 2.41 | 1.11 | 3 |

[The gateway's record](controls-offers-and-dossiers-tested.md) was repeated at a1a4d3f and 4a94704, with 12 voters and 28,000 requests each time, and no answer was wrong.
No request under a live key waited over 0.6 s. Those under a revoked key waited up to 2.4 s after the gateway's restart.

## Findings

1. **A conflict named a position before the entry that had won.** [It is fixed](../bugs/client/reviewed-refusal-names-early-position.md). The first fix made it more frequent, as runs 4 and 5 showed. It has not shown since the second.
2. **One refusal named a lapse that only the leader's clock had passed.** The write was refused at ledger time too, by another rule. The same page has the fix. All three fixes are the tester's own.
3. **With 12 voters, calls waited over 2 s in four runs.** None of this is fixed, and only the last case has a test, `peak-backlog`.
   - In runs 12 and 17 a firewall forgot all connections, under 2 s after an election or a narrow path. Commits were back within 1 s. One far node took 1.5 s or more to replace its link to the leader, for a reason that was not found.
     Clients of that region waited up to 2.35 s. In run 12 the late writes had already reached the leader, and their client's new writes were answered 1.3 s before them. With that fault alone, in run 16, the bound held.
   - Later in run 17 three leaders were lost within 1.8 s. Linearizable reads through one far node waited through all three elections.
   - In run 20 two leaders were killed within 0.6 s, and some routes then grew longer. Commits were back after 1.2 s, but chains of writes on one key from the far region took 3.05 s to drain.
   - Later in run 20 the leader's own links gained 185 ms each way, and 0.8 s after that a firewall forgot all connections. The next leader was elected only 2.4 s after the second fault, and clients of every region were late.
   - In run 24 all nodes were killed a second time, while the backlog of the first outage was still draining. A leader was elected at once, and the backlog then drained steadily for 2.4 s.
4. Calls waited over 2 s on crowded cores. In run 2 the leader was paused 1 s after an outage of all far links, and in run 5 a backlog drained. One late write of run 2 and one late read of run 3 were not traced.
5. The checker was out of date in two ways. A conflict that an entry proves now needs no second node, and a member's feed has the bills that are offered to it.
   Both checks were changed after they had failed, and a second reader agreed. The manual had not stated the second rule.

## Not covered

No node lied, no clock was wrong, and no unsynced write was taken back. No member joined or left. There was no bucket, recovery or successor, and nothing ran on separate machines.
No run had both regions and peak load. The rows to which reads are compared come from the system's own rules.
