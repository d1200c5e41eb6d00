# Old writes, overload, and which limits a write still meets

## A new write waited behind the backlog

A new write passed a backlog in its own client, and nowhere else. It then [waited in the same lines](../bugs/load/outage-backlog.md) at the entry node and at the leader, and behind it in the log.

| option | |
|---|---|
| The node infers a request's age from its expiry. | That is a guess, and wrong for a request that is signed late. |
| A line is served newest first. | It needs no mark, but a drain's requests are as new at the node as any other. |
| **The client marks a request as old, and it gets a line of its own.** | Chosen. A leader of 0.3.0 takes that for another member's line, so it works during an upgrade. A client of 0.3.0 marks nothing, and rations its backlog as before. |

Lines are not enough, since nothing overtakes in the log. The leader's limit on new writes grows with the age of the oldest uncommitted one, so that a slow disk refuses nobody. On a network that saves under 40,000 a second, that lets seconds of work in.
Old writes therefore have a fixed limit, and stop while one of them is 250 ms late. They go by their own lateness alone, or steady new writes on a slow disk would stop them for good.

**A wrong first rule.** A line that had been starved for 500 ms competed as an equal. In a test with twelve backlogs, all twelve then went before a new write. Now a starved line passes only a flood.

**On real processes,** twelve voters on 14 threads lost power for 15 s at 20,000 single writes/s, and then drained 50,000 to 60,000 a second. From arrival at a node to the reply, a write that was not marked as old took about 350 ms in the drain,
and up to 1.1 s in its first two seconds. Stopping old writes at 80 ms of lateness made that 230 ms, in one run; we kept 250 ms, which keeps a narrow link full.
All three runs still broke the bound, with 4.4 to 5.1 s for new writes. The SDK of that build sent under half of its new writes as new, and [its own page](outbox.md) takes that up.
After its first fixes the worst was 3.6 s, and 3.1 s with the stop at 80 ms, though more writes were late then. So that load still breaks the bound on 14 threads.

## Twice the top rate

`TestTwiceTheTopRate` has twelve members send signed requests on a fixed schedule, without the SDK, to three voters with three threads each. These are single runs of 6 s on 14 threads, while the machine's load average was 45 to 60.

| writes in a request | top rate | saved at twice that | memory, MB | "busy" after, p50 and p99 | an SDK's new write beside it, at worst |
|---|---|---|---|---|---|
| 1 | 190,000/s | 107% | 792 | 7 and 151 ms | 744 ms |
| 64 | 453,000/s | 105% | 1,254 | 6 and 49 ms | 552 ms |
| 64, marked as old | 461,000/s | **87%, which fails** | 1,003 | 4 and 29 ms | 61 ms |

The leader stayed in each. The top rate is measured with 2,048 writes unanswered for each member, and figures over 100% show that it is a little low. In the first two rows the SDK's own member is one of those that overload the network.
We do not know why the last row fell short. Four times the limit on old writes gave no more in another load (353,000/s against 372,000), so we suspect other load on the machine.
After the change to waiting below, and with a cheaper state, two more runs of that row saved 103% and 102%.

The same test with twelve voters, on 32 threads of their own, ran three times for each size. The host was busy during several runs, and the last column says for how long the threads together waited for it.

| writes in a request | top rate | saved at twice that | memory, MB | "busy", p50 | receipts, p99 | waited for the host |
|---|---|---|---|---|---|---|
| 1 | 85,000/s | 111% | 780 | 11 ms | 1.9 s | 50 s |
| 1 | 58,000/s | 91% | 726 | 19 ms | 2.8 s | 260 s |
| 1 | 118,000/s | 91% | 770 | 10 ms | 1.9 s | 22 s |
| 64 | 310,000/s | **46%, which fails** | 761 | 12 ms | 2.0 s | 120 s |
| 64 | 306,000/s | 97% | 832 | 5 ms | 1.0 s | 51 s |
| 64 | 314,000/s | 107% | 914 | 4 ms | 0.7 s | 14 s |

The leader stayed in all six. We take the failure to be the host's, but did not show that it grew busy only after the top rate had been measured.
**A single write that is accepted in such an overload waits close to 2 s.** Twelve busy members may together have about 96,000 uncommitted, which is a second's work here. The next thing to try is to stop new writes too while the log is far later than the distance and the disks explain.

## The limits

A write met seven. We tried to do without each.

**Waiting at the entry node** had two rules, 16,384 writes and 300 ms for the first in line. A line that is offered more than it passes on fills up within those 300 ms, so its last write waits far longer.
One estimate of the wait now replaces both. In a model of a line that passes 10,000 a second, the longest wait at 2, 3 and 10 times that rate fell from 675, 965 and 1,735 ms to 420, 485 and 905.
The cost is that a very busy member hears "busy" sooner in a stall: after about 200 ms at 25,000 writes/s, by arithmetic.

For the next three, one member offered 1.3 million writes a second to three near voters, and another wrote one at a time. There are two runs of 3 s for each.

| taken out | the other's p99, ms | the flood's own p50, ms | |
|---|---|---|---|
| nothing | 8, 10 | 299, 310 | |
| a member's share of the uncommitted log | 32, 36 | 234, 286 | It stays. It also halves what the flood saves. |
| the window to the leader | 13, 19 | 602, 583 | It stays. The backlog would move to the leader, and cross a link before it is told "busy". |
| the 512 that are taken and not applied | 10, 15 | 304, 306 | No harm shows here, because the share binds first. |

That last one stays too, by arithmetic alone. With a far majority the share is over 30,000, so a member could fill the ordered goroutine's 64 inputs with turns of 10 ms, and the followers' answers would wait for longer than an election takes.

The other three were not taken out. What an entry node holds is its only bound on memory. What may wait at the leader is its only bound against a dishonest node. The room on the links is what [keeps a narrow link from queueing seconds](narrow-links.md).
**So all seven stay,** and old writes have limits of their own in two of them. A single budget that the leader grants to every node might replace four, at the price of a round trip after each election. It was not built.
