# A second independent record of 0.4.0

This repeats [the first record](check-of-0.4.0.md) after the work on speed: the outbox, requests that follow others, sketches, the new digest, the row cache, detours, relays in a surge and compressed links.
A model that wrote none of that made it, with the same driver, promises and faults.

**No saved write was lost, no history forked, no write passed an earlier one, and no read or outcome was wrong.** That is of 24 runs with 6,402,138 calls, 5,114,211 receipts, 427 elections and 39 changes of voters.
Every ledger passed its audit, and the race detector reported nothing in the runs that had it. **The 2 s bound broke in 13 runs, and this record cannot say that it holds:** the cores were badly crowded.

## What was added

| promise | the load | the record fails when |
|---|---|---|
| A write never passes an earlier one of its client on the same document, key or reference. | Up to 300 writes are submitted without waiting: on keys that all clients share, as chains of versions, as presentations of several bills, and among repeats, conflicts and "not now". Some calls give up early. | The ledger has them in another order, a write is denied though all before it were saved, or a later write takes an earlier one's version or reference. 4,102,330 pairs were compared. |
| Gets that share a call are linearizable. | Forty callers of one client read busy keys at once. | Any check of reads fails. |
| Rules that run ahead give the result of one goroutine. | Votes admit and remove a thirteenth member while bills are issued to it. | A replay, one write at a time, gives another verdict, row or feed. |
| Lists are whole. | Up to 200,000 bills move from member to member. | A node's rows or index rows differ from the replay's. |
| A node that cannot answer still serves its member. | Most clients that reach one node may take detours. | A call waits over 2 s while that node runs and reaches two nodes of a majority. |

The record of run 4 was spoiled in 28 ways, and the right check failed each time. A node whose leader ignores what a request follows broke the order 171 times in a run of 20 s.

## Every run

Two or three faults ran at once, for 40 to 100 s. Nodes, clients and proxies shared 16 or 18 cores with builds and other tests, and often with a second run. The load average is that of all 32, at the start and the end.
The waits are the worst with the majorities up. Runs 19 to 24 repeat the check at the end. Only the last two have both fixes below, and the commit of run 23 is the second before it was amended.

| run | aimed at | voters | commit | load average | calls | elections | changes | write, s | read, s | findings |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Gateways | 4 | bd76df4 | 138, 90 | 92,005 | 17 | 3 | 1.05 | 1.60 | 3 |
| 2 | Upgrade, regions, snapshots | 4 | bd76df4 | 102, 44 | 141,121 | 10 | 2 | 1.40 | 2.57 | 4 |
| 3 | `-race` | 4 | bd76df4 | 65, 47 | 46,544 | 12 | 2 | 1.86 | 2.12 | 5 |
| 4 | Relays in a surge | 10 | bd76df4 | 43, 52 | 138,179 | 15 | 0 | 1.07 | 0.69 | none |
| 5 | 13,000 writes/s, snapshots | 4 | be37ffc | 49, 43 | 1,036,003 | 23 | 3 | 11.79 | 10.00 | 3 |
| 6 | Busy keys, regions, dead connections | 5 | be37ffc | 50, 35 | 679,437 | 17 | 0 | 1.23 | 1.26 | none |
| 7 | 60,000 moves of bills a second | 4 | be37ffc | 34, 30 | 81,058 | 21 | 0 | 2.87 | 2.87 | 2 |
| 8 | Snapshots, detours, members, gateways | 7 | 9ca3ee3 | 39, 60 | 343,281 | 18 | 0 | 1.87 | 1.60 | none |
| 9 | Outages of 7 s at 16,000 writes/s, regions | 4 | 9ca3ee3 | 55, 52 | 1,117,651 | 13 | 0 | 6.14 | 3.97 | 2 |
| 10 | `-race` far beyond its capacity, regions, members | 4 | 6ffe370 | 47, 51 | 97,444 | 18 | 0 | 45.47 | 24.22 | 5 |
| 11 | Upgrade at 13,000 writes/s, regions, snapshots | 7 | 9ca3ee3 | 52, 63 | 204,926 | 11 | 0 | 3.62 | 2.67 | 2, 4 |
| 12 | Disasters, three faults at once | 12 | 6ffe370 | 64, 88 | 187,201 | 43 | 3 | 9.16 | 9.38 | 2 |
| 13 | Own nodes catch up, 160 ms apart | 7 | 6ffe370 | 78, 111 | 57,252 | 8 | 0 | 6.94 | 4.34 | 2 |
| 14 | Upgrade to `-race` | 4 | ee9f842 | 92, 51 | 66,479 | 6 | 0 | 2.80 | 9.15 | 4, 5 |
| 15 | Regions, largest requests, dead connections | 6 | fecd0d2 | 45, 48 | 160,476 | 27 | 6 | 2.30 | 1.37 | 1, 2 |
| 16 | Busy keys, members, slow links | 4 | d8bf1ee | 50, 37 | 818,365 | 29 | 0 | 1.29 | 1.00 | none |
| 17 | Snapshots | 12 | b18f325 | 52, 90 | 154,081 | 25 | 2 | 0.62 | 0.82 | none |
| 18 | `-race`, regions | 4 | 4a38211 | 71, 55 | 41,695 | 17 | 3 | 1.44 | 1.82 | none |
| 19 | Snapshots, gateways, 10,000 writes/s | 4 | 4a38211 | 47, 50 | 336,411 | 27 | 2 | 1.09 | 1.19 | none |
| 20 | As 2 | 4 | 4a38211 | 47, 75 | 132,909 | 2 | 1 | 1.91 | 2.90 | 1, 2, 4 |
| 21 | Relays in a surge, members | 10 | 4a38211 | 48, 74 | 103,354 | 14 | 0 | 1.25 | 1.27 | none |
| 22 | Regions, detours | 4 | e267784 | 74, 54 | 121,038 | 20 | 6 | 1.42 | 1.32 | none |
| 23 | Regions, detours | 4 | 0c7871e | 40, 34 | 83,344 | 14 | 3 | 3.80 | 3.33 | 2 |
| 24 | Gateways | 4 | 2eb9060 | 23, 30 | 161,884 | 20 | 3 | 1.01 | 1.03 | none |

## Findings

1. **A refusal ended at once as `unconfirmed`, by old failures of detours.** [It is fixed](../bugs/client/refusal-unconfirmed-after-restarts.md). The cause was read from the code and then shown by a test. The first fix missed a guide that has just restarted, which showed once, in run 20. Both fixes are the tester's own.
2. **Calls waited over 2 s.**
   - In run 7 the majority needed a voter that was 740,000 entries behind, which the manual lists.
   - In runs 9, 12 and 13 the worst waits came while a backlog drained, as in `outage-backlog`. New writes and reads were late then too, though they should pass a backlog. A new write on a key of the backlog waited 6.1 s in run 9.
     Commits went on meanwhile. In run 12, eight calls ended over 1.5 s after their timeout. How much of this the crowded cores caused is not known.
   - In runs 11 and 13 a client's only node restarted far behind. The first receipts came about 1.5 s after its port had opened, and with the client's backlog or a further fault the bound broke. Some late reads of those runs were not traced.
   - In run 15 a chain of writes on one key waited 2.3 s, just after a wipe. Its client was also sending writes that were "not now". That was not traced either, nor was a read of 2.06 s in run 20.
   - In run 23 the leader's own line turned narrow for 3.8 s, and it had not passed the lead by then. The manual lists that case. Later a write waited 2.4 s at a client's only node, which had lost a link for 1.8 s.
3. **The SDK takes no retired node as a guide,** so a client that reaches only that node is not served, and its last refusals end as `unconfirmed`. The driver had counted such a node as up, which gives all the long waits of run 5. The manual now says so.
4. A node of 0.3.0 carries no detours, and two such nodes agree late on a busy key. The manual says both. The driver also did not know that a leader may answer a vote with `would-halt`.
5. A build with `-race` is many times slower. Run 10 offered it far more than it could take, so calls timed out, and many ended late.

The driver was changed for findings 3 and 4, and nobody else has checked those changes.

## Not covered

No node lied, no packet was lost, no clock was wrong, and no unsynced write was taken back. There was no bucket, recovery or successor, and nothing ran on separate machines.
The rows to which reads are compared come from the system's own rules. The audit computes the digest with the nodes' own code.
