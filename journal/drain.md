# Draining a backlog between regions

**The problem.** After all nodes had been down for 8 s at 25,000 writes/s, the last of the 200,000 waiting writes was saved 5 to 7 s after
their return. The promise is 2 s. **It is still missed at that rate:** 4.1 to 4.3 s in the better runs, and once 10.5 s.
[regions-measured.md](regions-measured.md) has the setting and every run. Times here are from the start of the processes, and are those of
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

## What is left

- The cost of a write, as above.
- In the run of 10.5 s, a slow node in B and one in C each fell behind and got a stream of its own. The leader passed 900 Mbit/s and lost packets, and
  the far links cut their limits to 35–70 Mbit/s, which is about what the load alone needs. They took 2 s and more to rise. The run of 7.1 s was alike.
  Each link finds its own limit, and nothing budgets the uplink that they share.
- When the leader goes silent, C waits 0.95 to 1.2 s for a goal of 0.9. The election ends 0.5 to 0.6 s in, and the rest is two or three round trips of slow start.
  When its region is cut off, the worst wait is 1.4 to 1.7 s for a goal of 1.2, mostly for that region's own clients, which must move. Nothing was tried on that.
- The steady p99 is 10 to 30 ms over the echo's, for a goal of 5. Nothing was tried on that either. Even the p50 is 7 to 15 ms over, of which
  2.5 is the round trip inside a region here.
