# Links that stand loss and distance

## The problem

With 1,500-byte packets, one lost packet in 1,000 cut 25,000 writes a second to 1,700. One TCP stream stops for a round trip at each
loss, and at 160 ms its window then carries under 3 Mbit/s. A first probe had shown that 24 + 8 shards over 32 connections hold
37 Mbit/s, but with one message every 4 ms. Real frames are small and come a thousand times a second on each of three lanes.

Figures are from `internal/lab/linkprobe` over 160 ms, in milliseconds beyond the path's delay, one run each. "Shared" means namespaces
on one machine under Reno, with a load average of 30 to 140, where only runs made side by side can be compared.

## The floor

37 Mbit/s is 3,350 packets a second, and headers make it 40 Mbit/s. At 0.1% that is 3.5 losses a second, and each stalls a connection
for about 0.2 s. So 0.7 connections are stalled at any moment, however many there are, and the sender cannot know which for a round
trip. Parity must cover that. The link sends 49 to 51 Mbit/s, of which 1.5 are the probe's control frames and 7 parity.
It adds 1.4 to 1.7 at p50 and 6 to 7 at p99 on separate machines: a timer's tick, and one block.

## How to cut

| option | why not, or why |
|---|---|
| Each frame into 24 + 8 | Not built. 1,500 frames a second would be 48,000 packets, and 35 Mbit/s of headers alone. |
| Each small frame as 1 + 2, each large one by itself | Not built. An append of 4 packets needs 3 of parity. |
| Gather 4 ms, then cut | Not built. Every frame waits 2 ms on average, on each of four crossings. |
| **Pieces leave at once, and parity follows over the last 5 ms** | Only a stalled piece waits. Overhead follows the rate: 1 Mbit/s costs 3.7 on the wire, 13 cost 22, 37 cost 50, and 200 cost 247. |

Delivery in order makes a block that fails expensive: all behind it wait too. With 200 blocks a second and 80 ms for each failure, a risk
of 2 in 10,000 is 0.3% of the time on one lane, and a write crosses several. So the accepted risk went to 2 in 100,000, for 2 Mbit/s more.
Its gain alone was lost in the noise.

Each lane has its own blocks. Shared blocks would save some small packets, but a heartbeat would then wait for a block of entries.

What each part gains alone, at 37 Mbit/s. Shared, side by side, load average 35. An earlier try at 144 was all noise.

| change | p99 at 0.1% | at 1% | Mbit/s on the wire | CPU s, both ends |
|---|---|---|---|---|
| none | 8.0 | 15 | 49.5 | 8.9 |
| one shard of parity for each block | 179 | | 43.2 | 8.5 |
| strands in turn, without asking the kernel which are stalled | 8.0 | 476 | 49.8 | 9.0 |
| pieces of two packets (not kept) | 8.3 | | 53.6 | 8.3 |

Offered 300 Mbit/s at 0.1%, it carried 290.

## The other side: packets with parity over UDP

kcp-go 5.7.6 with AES-GCM and 10 + 3 parity, one session for each lane, under the same frames. Shared, side by side, load average 80.

| path and load | strands: p99; Mbit/s on the wire; CPU s of both ends | kcp-go |
|---|---|---|
| 0.1%, 37 Mbit/s | 36; 51; 5.8 | 88; 66; 6.5 |
| 1%, 37 Mbit/s | 88; 59; 6.2 | 39; 65; 6.6 |
| 0.1%, 150 Mbit/s | 171 (139 carried); 182; 9.6 | 614; 281; 10.6 |
| 37 offered to a pipe of 20 | 635, control 178; 14 | 6,197, control 964; **185** |
| 0.1%, 37, with kcp's own congestion control | | it sent 0.7 Mbit/s |

UDP is better at 1% loss, since a lost packet holds up no others. It is no cheaper: both pay for each packet. It would still need the
rate limit below, a key exchange, and a hole in each firewall, and it passes no TCP proxy. So TCP was kept.

## The rate limit

128 connections take 128 shares of a narrow path. Offering 37 Mbit/s to a pipe of 20, shared:

| design | entries carried, Mbit/s | their p99 | control's p99 |
|---|---|---|---|
| rise by 20% a round, cut to what was delivered | 8 to 9 | 1,700 to 1,820 | 390 to 405 |
| small steps near the last width; control blocks sent twice under a backlog | 10 to 11 | 570 to 1,040 | 210 to 280 |
| and gather for longer on a narrow link | 10 to 13 | 640 to 1,160 | 160 to 250 |
| and raise the remembered width whenever a queue begins; smaller blocks' parity halved | 13.9 | 348 | 37 |
| as it is now | 14.8 | 432 | 46 |

A queue shows two rounds late, so 20% a round overshot by half. And what is delivered during an overflow is far below the width, since
the packets behind each loss are held back, so every cut went too deep. The first burst on an unknown pipe still costs control 300 to 380 ms.

**A collapse that I built.** Control frames never wait for the limit, and were charged to it in full. With many links on one pipe of
10 Mbit/s, a link's limit fell below its own signatures. Its debt then grew without end, and it sent no entries for 80 s. Meanwhile six
shards of parity and a repeat of each control block fed the congestion. The probe, with one link, never showed this; the fault
suite's `narrow` did. Now control is charged for at most half of the limit, has at most three of parity, and is repeated only while
the width is unknown. Each rise also adds 100 kbit/s, so that a small link gets its share. These went in together.

Loss of 30% for 2.5 s stalled entries for 7 s, while heartbeats passed. Each lossy round had been cutting the limit, down to its floor, and it
then rose in small steps. A cut for loss with no queue now stops at 4 Mbit/s, and is undone in large ones. With the fix
for the debt, that left a worst wait of 2.3 s. More parity and prompter resending on such a line gave 2.8 s, and was not kept (one run each).

## Strands

At first a link kept 32 warm at 160 ms. An idle connection sends 10 packets in its first round trip, so that is 22 Mbit/s, and the worst
wait from idle to 37 Mbit/s was 150 to 240. With 64 it is 64 to 82 (shared; the limit's start went from 100 to 150 Mbit/s with it).

After a blackout a follower heard no heartbeat for 3.8 s on a link that was up. Most likely the backlog had gone onto the first connection
before the strands were up, and the braid's control frames had to wait for all of it. Now each lane moves by itself, and entries past
64 KiB wait for the strands. On a path that has never shown a queue, the limit also rises by 60% a round, not 25%. Neither is measured alone.

Dials cross often, and each side then sent on its own link, which doubled the strands. Now both pick the same one. On an overloaded
machine a pair in one region passed for long, so a link that proves short is replaced.

## What is left

- CPU. On separate machines the probe's sender used 6.5 s and its receiver 10 s, for 12 s at 37 Mbit/s. A profile puts 30 to 45% in
  the scheduler, waking threads for single packets, and 25% of the sender in TLS and `write`. Coding is under 2%. Four times the rate costs only
  half as much again, and a leader at the peak spends 0.4 cores sending. Reading all strands from one goroutine saves a third: see [narrow-links](narrow-links.md).
- For a pipe that suddenly narrows, and for loss of 30%, see [narrow-links](narrow-links.md).
- A short link that is too narrow has one queue for all lanes.
- Bulk transfer is one plain connection, outside the limit. It gives way only as one TCP stream does to many.

## Strands and timers, as of 0.4.0

| | |
|---|---|
| how many | A link between voters begins with one for each 2.5 ms of round trip, from 8 to 64, and adds ten a second up to 128. Any other keeps 8, and adds ten a second once both ends vote. Traffic raises that at once, to at most 128, until a minute after it ends. A crowded link adds none beyond 8. A node has at most 2,048 in all, or a quarter of its limit on open files. |
| dealing | Packets take the strands in turn, and one goroutine reads them all. After 4,096 packets with none lost, all lanes leave together, in one write to the first strand that has room, with no parity. After a loss that takes 65,536 packets, and four times as many each further time. This needs Linux, and no proxy on the way. |
| stalled strands | A strand is skipped while Linux reports a missing packet or a full window on it. A block that still has not arrived is sent again. After three of TCP's timeouts in a row the strand is reset, and a new one dialled. On a crowded path, what TCP sends again counts toward the limit. |

A link is dropped when its first connection closes, when all its strands have closed, after 1.2 s of silence, after 2.4 s with no datagram and nothing on its strands, or when
nothing that a lane has sent is known to arrive for 2.25 s and a round trip (8.25 s on a path that overflows).

The round trip comes from the kernel, or from pings if a proxy hides the distance, which takes a second. A link that later proves short is replaced.
While the leader feeds a distant joiner or observer, no more waits in that link than it carries in about 200 ms.
