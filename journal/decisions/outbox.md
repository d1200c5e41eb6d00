# The outbox

**The problem.** The SDK's write path was twelve files of methods on one struct, with its lock, its timers and its links mixed into every decision. Only a whole client against fake nodes could test it.
It shared few signatures: at 25,000 writes/s a request held under two writes. And a backlog met six mechanisms in a row: a window, credit, a ration, turns between old and new, a time for which new writes yielded, and signing ahead.

## The design

`internal/outbox` holds a write from its submission to its result. It has no goroutine, clock, key or link. The client tells it what has happened, signs the flights that it returns, and turns each reply into one fate for each write.
Its own model test plays 300 seeds of lost, reordered and refused flights in half a second.

| before | now | why |
|---|---|---|
| One window, with a ration and turns for the backlog | Two lanes of one type, each with its window and its pause | The nodes now keep old writes apart, so the client need not guess what room is left. Without credit, the same window does what the ration did, which serves nodes of 0.3.0. |
| New writes yielded to a short outage's backlog for 0.8 s | Removed | Its gain was never measured, and it made new writes wait behind a backlog on purpose. |
| Requests were signed during an outage, and kept for a resend | Every flight is signed as it leaves | By default a backlog of 250,000 is 1,250 signatures, so only a `MaxBatch` near 1 had gained. A kept request had also been the source of a bug, in which a write that was given up stayed signed. |
| A batch counted the places that held it, from its submission on | A batch is looked at only when its turn comes, and when something ahead of it ends | A write can now join the request of the one that it waits for. A batch that is sent again is held like any other. |

A first version let writes that had waited 1 s share a signature by 200, whatever `MaxBatch` said. We took that out. The option is documented, and the fault suite and the benchmark set it to 1, so it would have
made their loads easier and gained a user of the defaults nothing.

## How often to send

Twelve voters on a quiet machine of 32 threads, at 25,000 writes/s with `bench --shared`. Each line is three runs of 4 s, in shuffled order, and the old SDK had six. The nodes were the same. CPU is in µs a write.

| requests in one wait; longest gap | nodes' CPU | the generator's CPU | p50, ms | p99, ms | bytes of ledger |
|---|---|---|---|---|---|
| the old SDK: 16; 1 ms | 507–547 | 94–100 | 5.3–5.8, and 8.7, 9.1 on a busy host | 11.8–14.3, and 20.6, 26.3 | 112–124 |
| 8; 1 ms | 452, 492, 485 | 81–84 | 5.7, 6.0, 5.6 | 12.4, 13.4, 14.1 | 102 |
| 4; 2 ms | 475, 467, 433 | 74–78 | 6.1, 6.0, 5.6 | 13.6, 12.9, 11.5 | 92 |
| **2; 4 ms** | 445, 428, 425 | 63–67 | 6.9, 5.6, 6.9 | 13.3, 9.9, 12.7 | 86 |
| 1; 6 ms | 428, 419, 416 | 56–59 | 7.7, 7.4, 7.2 | 14.9, 16.5, 13.6 | 82 |

So pacing alone takes 18% off the nodes' CPU and a third off the client's. **It does not move the p99, and adds about 1 ms to the p50.** We first kept two requests, with a longest gap of 3 ms.

A trace of the rounds then showed that a write took 1.8 ms to reach the leader, where it had taken 0.3. So we measured again, on lighter nodes and with [requests that follow others](following.md). These are medians of six runs, with the range of the p99.

| requests in one wait; longest gap; writes that leave at once | nodes' CPU | the generator's CPU | p50, ms | p99, ms |
|---|---|---|---|---|
| 8; 0.5 ms; 8 | 426 | 78 | 5.9 | 11.2 (10.9–14.6) |
| 4; 1 ms; 8 | 414 | 73 | 6.1 | 11.2 (9.8–17.4) |
| **3; 1.5 ms; 12** | 389 | 65 | 6.0 | 11.4 (10.2–14.7) |
| 2; 3 ms; 32 | 374 | 60 | 6.6 | 11.7 (9.5–14.6) |

The third is kept, with 16 writes in place of 12, so that a burst makes fewer requests. It has most of the saving, and costs no wait that shows.

We did not time requests to the leader's rounds. Rounds overlap, and a client hears of one only as it commits, which says nothing of when the next one closes. To send only when a reply comes has a fault of its own:
requests that share a round are answered together, so they would bunch into one for each wait, which is the last line above. That is reasoning, and was not measured.

### Callers who wait

A gap is pure loss for a fixed number of callers who each wait for their result, since no company can come. The outbox sees them by the count of unfinished writes, which comes back to the same peak again and again, and then sends at once.
Under open load that peak is seldom met. Seven voters on 14 cores, two runs each, in writes a second:

| callers | 0.3.0 | a gap for all | with that rule |
|---|---|---|---|
| 1 | 365, 510 | 444, 415 | 504, 435 |
| 8 | 2,545, 3,011 | 2,301, 2,278 | 3,205, 2,855 |
| 32 | 8,635, 9,034 | 9,027, 7,680 | 10,605, 10,770 |
| 256 | 57,100, 60,500 | 65,700, 59,500 | 65,300, 62,000 |

## What a write still costs its client

With 7 voters and default sharing, the generator used 52 µs a write in a profile. Writing to sockets was 8, signing 6, verifying 5 (2 of them certificates), reading 4, settling 3 and the scheduler 6. The generator's own sleeps and model were about 10.
No part is over a sixth, and most go by the request, so fewer requests was the only large step. It allocates about 1.7 KB a write, and its collections took 4 to 7 ms, every 3 s.

We did not steer clients away from the leader. With 12 voters at the peak, writing through the members' own nodes took the leader from 1.60 cores to 1.47, and all nodes from 316 µs a write to 359.

## Backlogs

These are the worst waits with a majority up, in single runs of the fault suite, which shared 14 cores with all its nodes. The machine's load average was 25 to 80, and over 100 where a star stands.

| outage | voters, rate, `--batch` | s |
|---|---|---|
| 11 s, regions 80 ms apart; all writes | 7, 5,000, 1 | 1.36 |
| the same for 60 s, on crowded cores and a saturated disk | 7, 5,000, 1 | 6.03\* |
| 10 s, one site; all writes | 6, 25,000, 200 | 1.77 |
| the same | 12, 25,000, 200 | **2.97** |
| 10 s, three regions; all writes | 6, 10,000, 200 | 2.40, 3.27\*, and **2.13** once chains went again as one |
| a region is cut off for 8 s | 13, 1,000, 1 | 1.46 while late writes shared signatures; 2.26\* on 8 cores without that |
| 60 s, three regions at 100 Mbit/s; new writes; on crowded cores and a saturated disk | 6, 10,000, 200 | 33\* |

The last ran before the three changes below. They came from `run --scenario long-outage --seed 420012 --rate 20000 --outage 15s --voters 12`, in which those cores drain about 55,000 single writes a second.

| build | new writes wait, s | the backlog is gone, s |
|---|---|---|
| before the outbox and the nodes' lines for old writes | 4.68 | 9.8 |
| with them | 4.4 to 5.1 | |
| old writes that one new write takes along go behind other new ones, and callers sign no backlog | 5.31, 5.32 | 7.1 |
| and a caller leaves its submission in a lobby during a drain | **4.33**, and 3.5 on keys with no backlog | 8.6 |

We took the 5.3 s for a fault of the lanes. A trace showed the new lane empty: the suite's one generating goroutine was 5 s late, since it queued for the writer's lock behind eight signers. With the lobby, new writes took about 1 s until the smaller members had drained.
The generator then fell behind again. We think that is because it signs for those members itself, but did not confirm it. Signing was also 35% of the suite's time in that drain, which signing ahead used to spare a `MaxBatch` of 1.

Strict priority for new writes might starve a producer that keeps seconds of work unanswered. One that kept 120,000 writes open, against three nodes on one core, lost none. Its worst wait was 5.6 s, against 3.8 s with the old SDK.

### With the SDK's defaults

Twelve voters on one machine of 32 threads were all killed for 10 s under `bench --shared --timeout 30s`, at 25,000 writes/s. Times count from the start of their processes, a little before the ports open.
A star marks a run on a busy host, and all three of 0.3.0 were, so the two rows do not compare fairly. The second row has every change of this release so far, and not only the SDK's.

| s | the backlog is gone | the worst wait of a write that came afterwards |
|---|---|---|
| 0.3.0 | 7.48\*, 3.84\*, 5.14\* | 3.03\*, 2.06\*, 2.93\* |
| 79a2e64 | 4.46\*, **2.31**, **2.55** | 3.15\*, 1.57, 1.63 |

So the target of 2 s for every write is still missed on one machine.

### On a full link

`regions --scenario narrow --seed 420015 --voters 7 --rate 2000` still breaks the bound. New writes had a median of about 1 s, and a tail of 14.6 s. A trace showed the busiest client moving to another node every second or two, and sending its
3,000 old writes over the full link each time. A wider first window for old writes made that 17.2 s, and was dropped. A client with a backlog now moves once, and then stays for 10 s with any node that answers.
The whole scenario then gave 9.1 s, and two of its three backlogs were gone in under 3.6 s. These were single runs on crowded cores, and earlier builds have given 9 to 14 s, so the gain is not established.

## Finer rules, as of 0.4.0

- If a request fails or holds a "not now", the requests behind it follow its next copy, which costs them one round trip together. After three such failures a write is held, with the rest of its request, until the earlier one has a result.
- Writes that are held one behind another, or have waited so for 500 ms, share a request of up to 1,000, whatever `MaxBatch` says.
- No copy of a request saves a write while an earlier one of it is "not now". The leader names every such write in one reply, and the client sends the rest again at once, so they cost the request one round trip together, or a few if it takes the leader over 20 ms. A write that would be denied only once an earlier one of the request is saved costs another.
- A backlog stays with the client. While it has one, it asks its node for [clearance](../../docs/wire.md#clearance), and lets only about 1,000 writes wait there, or fewer if they would wait over 100 ms. So it sends new writes as fast as the leader takes them, however late the receipts come.
- A flood of over 8,000 new writes that wait in the client is a backlog too, and shares the room evenly with the old one. What is new as an outage ends stays new for 2 s more. A node that is [not yet upgraded](../../docs/upgrading.md) cannot tell old writes from new ones, so there the client leaves only as many unanswered as get receipts within 100 ms more than the distance explains.
- When an outage ends the client gives its node up to 1.3 s for the links between regions to warm up, or 4 s if that node is answering. That patience ends if the node has no room for a new write.
- Once a client with a backlog has left one slow node, it stays for 10 s with any that answers, since each move sends the backlog again.
