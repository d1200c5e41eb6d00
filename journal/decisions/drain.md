# Draining a backlog between regions

**The problem.** After all nodes had been down for 8 s at 25,000 writes/s, the last of the 200,000 waiting writes was saved 5 to 7 s after
their return. The promise is 2 s. The first attempt, below, left 4.1 to 4.3 s in the better runs, and once 10.5 s.
[The second](#the-second-attempt) left 2.3 to 2.9 s, so **the promise is still missed at that rate.**
[regions-measured.md](../measurements/regions-measured.md) has the setting and every run. Times here are from the start of the processes, and are those of
the farthest region, C. The ports open about 0.3 s later, and the promise counts from then.

My first reports took the longest wait less 8 s, which gave 3 to 4 s. That was wrong: the longest wait is the oldest write's, and the last one
saved is among the youngest. The benchmark's timeline now says when each second's last answer came.

## The budget

Each machine's cores, bytes, log and link limits were sampled four times a second.

| s | what happens |
|---|---|
| 0 to 0.3 | The nodes replay their logs. |
| to 0.75 | Links take three round trips to open, and the election two. |
| to 1.3 | B's link starts slowly. C's strands take three more round trips, so C has had nothing. |
| to 2.5 | The leader appends 110,000 to 150,000 a second, with 6 to 7 of its 8 cores busy, and sends 550 to 900 Mbit/s. A's and B's backlogs are done. |
| to 3.2 | C's nodes catch up, as TCP and the rate limit climb for eight round trips. |
| to 5 | C's clients drain. They had left their node, sent their first writes twice, come back, and narrowed their windows at each step. |

A write costs the leader's machine 50 to 60 µs: 35 to 45 in the node, where signatures are under a third and no other part is over a tenth,
and about 15 outside it, where these machines tunnel their packets. The roofline's best known there is 11 µs. So 250,000 writes are 1.7 s of all
its cores, after 0.75 s without a leader. **On these machines no change of windows can reach 2 s.** That takes a write at about 25 µs, on followers too.
Packets are first lost at about 900 Mbit/s from one machine.

At 3,000 writes/s the processor is no limit, and C still took 3.1 s. That part could be fixed.

## What was tried

Runs differ by about 0.4 s. Each trial includes the kept ones above it. The rate is 25,000/s with 7 voters, unless noted.

| trial | change | s in C | |
|---|---|---|---|
| | before | 5.0, 5.3, 7.1; 13 voters 7.0 | |
| T1 | The leader's neighbours share a relay, and pings tell the regions sooner. | 5.3; 13 voters 6.8 | Kept: the leader of 13 sends 156 Mbit/s, not 260, and of 7, 150, not 185. |
| T2 | One append tests the guess of where a follower's log ends. C had been sent 6 MB that did not fit. | 5.1, 5.1, 5.7; 13 voters 5.1; 3,000/s 3.1 | Replaced by T7. |
| T3 | A client with a backlog allows 400 ms more of queue. | 4.7, 5.0 | Dropped: A and B lose what C gains, and new writes wait longer. |
| T4 | T3, and a client stays 2.4 s with a late node. | 4.4, 4.6 | Too long for a node that is really stuck. |
| T5 | Another design: the whole backlog goes to the nodes at once. | 4.4, 5.0 | Dropped. It shows the floor that the processors set. |
| T6 | The rate limit rises 2.5 times a round, not 1.6, and strands are dialled without waiting for the tick. | 5.0, 5.1 | No gain. |
| T7 | A far follower's window opens as its link warms. | 4.9; 13 voters 5.4 | Kept. C had held 14,000 to 40,000 entries whose certificates were queued behind them, and now holds none. |
| T8 | A client starts with 3 s of its own rate, and gives its node 1.3 s. With T3. | 5.6; 13 voters 4.8; 3,000/s 2.4 | Kept without T3, which broke the tests of new writes. |
| T9 | A pre-vote says where the voter's log ends. | 3,000/s 2.5, 2.7, 2.7 | Kept. With the leader cut off, C's worst wait went from 1.34–1.39 s to 1.12–1.18 (measured with T10). |
| T10 | Strands are begun beside their link. | 5.1, 5.2, 6.0; 3,000/s 2.0, 2.0, 2.2, 2.2, 2.3, 2.3 | Kept: 0.5 s at low rates, in runs that alternated with T9. |
| T11 | The same, on top of the changes for narrow links. | 5.8; 13 voters 4.4; 3,000/s 2.1 | |
| T12 | A client stays 4 s with a late node that is answering. | 4.1, 4.3, **10.5**; 13 voters 5.1 | Kept. Clients that left had stalled the leader for 0.5 s with their handshakes. |

A and B take 2.9 to 3.8 s in T12, where they took 1.9 to 3.6 s before, since C now gets its share sooner.

I first guessed that C lost the leader's uplink to the nearer regions. TCP's counters showed no resent packet in that time.

## What was left

- The cost of a write, as above.
- In the run of 10.5 s, a slow node in B and one in C each fell behind and got a stream of its own. The leader passed 900 Mbit/s and lost packets, and
  the far links cut their limits to 35–70 Mbit/s, which is about what the load alone needs. They took 2 s and more to rise. The run of 7.1 s was alike.
  Each link finds its own limit, and nothing budgets the uplink that they share.
- When the leader goes silent, C waits 0.95 to 1.2 s for a goal of 0.9. The election ends 0.5 to 0.6 s in, and the rest is two or three round trips of slow start.
  When its region is cut off, the worst wait is 1.4 to 1.7 s for a goal of 1.2, mostly for that region's own clients, which must move. Nothing was tried on that.
- The steady p99 is 10 to 30 ms over the echo's, for a goal of 5. Nothing was tried on that either. Even the p50 is 7 to 15 ms over, of which
  2.5 is the round trip inside a region here.

## The second attempt

From here on, times count from when a majority's ports are open, as the promise does. The machines shared their hosts with other work, and in some runs
single ones lost up to half of their processor time to it. Runs of one build differ by 0.3 s with 7 voters, and by over 1 s with 13.
[failures-measured.md](../measurements/failures-measured.md) has the final runs.

### The far region waited for everybody's backlog

An entry node proved writes from its own ledger. C's links open last and warm slowest, so its log trailed the leader's by a second, and its first receipt
came after 1.8 s. Its clients took that for a queue and narrowed their windows. Most of their backlog then left only when A and B had finished.

So the leader now [sends excerpts](../../docs/forwarding.md#an-entry-node-that-trails) to a node that trails. That is a few hashes for each batch, since the entry
node makes its own entries from the requests that it has kept. We did not send the entries' headers, which hold the signatures and are most of their bytes.
Nor did we send such clients to the leader: it is the busiest machine, their connections are cold, and a member may reach only its own node.

### Each change

Eight seconds at 25,000/s, with 7 voters unless noted. Each row includes the kept ones above it, and whatever else had landed: cheaper signatures, rows and links.

| change | A | C | |
|---|---|---|---|
| 8db1bfa | 2.6, 3.1; 13 voters 3.5 | 4.5, 4.8; 4.7 | |
| Excerpts (c100ac8) | 3.4, 3.1, 2.4, 2.8; 13 voters 3.5 | 3.9, 3.9, 3.7, 3.8; 4.7 | Kept. C's window still ended at its least. |
| The SDK's window keeps a floor (a02d40d) | 2.9, 2.9 | 2.9, 2.8 | Kept. From here on the leader's cores are the limit. |
| The leader sends C no entries for 2 s | 3.0, against 2.8 | 2.8, against 2.9 | Dropped. It saves the leader 3 of 52 µs a write, and delays C's reads. So we did not build a supplier beside the leader for C either. |
| The store waits until the drain is over | 3.6 | 3.4 | Dropped. It saves 5 µs, but that run had a starved machine, and a second crash would replay far more. |
| Clients avoid the leader | 3.5 | 3.5 | Dropped. It saves nothing. |
| Followers that catch up share 20 MiB/s (77869cc) | 2.9, 2.8, 2.6, against 2.9, 2.9, 2.5 | 3.4, 3.7, 3.1, against 3.0, 2.9, 2.8 | Removed. With 13 voters the worst region had 3.5, 2.9 and 3.4, against 3.4, 2.9 and 3.6. The links now [share a budget](between-regions.md) when the uplink overflows. |
| A client's window stays at 2.5 s of its load | 2.9, 2.5, against 2.9 | 3.0, 2.8, against 2.9 | Dropped. |
| A desk allows three more round trips for cold links (453638c) | 3.0, 2.5, against 2.6 | 2.7, 2.2, against 2.7 | It had said "busy" to C's clients while its link was only cold. But A then ended last. |
| The SDK drains on credit (4dc2dc1), without that allowance | 2.5, 2.7, 2.6 | 2.6, 2.7, 2.7 | Kept. With the allowance too, A had 3.4 and 2.8, so that was removed. |

Three small changes were made on what the samples showed, and not timed alone. A neighbour of the leader that falls far behind gets a supplier, where it had been a fourth copy on the
uplink. A far voter gets 64 KiB until its region is known, since C's four voters had each been sent a stream of their own. And excerpts also cross a link that has just overflowed.

### The budget now

| s | |
|---|---|
| 0.28 | Links to B open: TCP, TLS and the greeting. |
| 0.17 | Pre-votes and votes. |
| 0.1 to 0.2 | The leader waits for B's link to warm. |
| 1.8 to 1.9 | It appends 207,000 waiting writes, and about 30,000 new ones that pass them, at 125,000 to 135,000 a second. |
| 0.15 to 0.25 | The last write commits, and its receipt returns. |

A write costs the leader's machine about 48 µs, of which 12 go to tunnelling its packets. Of the 36 in the node, the signature takes 10, rows and the store 7, links and their handshakes 5,
the ordered goroutine 4, and the digest 2. For 2 s the machine would have to take 200,000 a second, at 34 µs, and so would B's relay, which is as busy as the leader.

That is why three other designs were not built:

- **The leader trusts the entry node's check, and signs later or not at all.** It would save the leader 10 µs. But commit would then need both of B's voters, which save nothing, and their entry nodes would check sooner, not less.
- **Entry nodes check signatures during the election.** Before the links are up, a node has only its own region's third of the backlog. That is 0.7 of about 11 s of processor time, or 0.1 s.
- **The backlog is forwarded before a leader exists.** After a blackout the links are up only 0.17 s earlier, and the leader is busy from its first moment without it. After a leader's failure it does pay: see [failover.md](failover.md#the-second-attempt).

A write's bytes are mostly its signature and hashes, so compression has nothing to take.
