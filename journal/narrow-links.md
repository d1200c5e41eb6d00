# Links that are too narrow

## The problem

The fault suite's `narrow` drops each pipe to a fifth of what the load needs, for 10 s. At 500 writes/s that is 1 Mbit/s. It cost three
elections, and almost nothing was saved meanwhile. With 13 voters at 20 Mbit/s and 5,000 writes/s, writes waited 18 s.

All figures are from namespaces on one machine with a load average of 30 to 240, one run each. Bytes, packets and elections mean
something there. Waits mean little. Changes went in in the order below, so each gain is on top of the last, and only some are measured alone.

## What filled the pipe

Our first guess was admission alone: the leader takes more than the link carries, so stop it. That changed nothing. With every link at its
floor of 250 kbit/s and no write admitted, the pipe was still full. Counting each link's bytes by kind, and the kernel's by peer, found why.

| cause | size | change | what it gained |
|---|---|---|---|
| Heartbeats wait in order behind a lost block, on strands that are all stalled. | | The newest heartbeat or ack rides on reports, which have strands of their own. | The election no longer came at the drop, but 6 s later, from entries that did not arrive. |
| Control never waits for the limit, and each lone ping is four packets. | about 160 kbit/s a link, reckoned | On a narrow link it is gathered for 40 ms, with one shard of parity. | Idle links fell to 10 to 20 kbit/s. Alone it saved no election. |
| TCP sends every dropped packet again, parity too, and the link sent whole blocks again beside it. | 25 to 48 packets a second on each link, and 100 to 160 kbit/s | Brake at the first report. Count TCP's resends against the limit. Send no block again while the queue is long. | The first run with no election, together with more patience behind a crowded link. |
| Each heartbeat sent the certificate and a probe again. | 64 kbit/s a region, reckoned | Twice a second on a narrow link. | Not measured alone. |
| A queue of 50 ms passed for distance, so every link dialled more strands. | from 33 to 55 or 59 connections a link | No dialling on a crowded link. | The counts stayed at 33 to 35. |
| The same queue made a neighbour seem nearer to a majority. | one election | Placement waits while a link is crowded. | That election has not come again. |

The lesson is that over TCP a dropped packet is a debt. Redundancy helps on a bad line, and is the worst thing to do on a full one. The two
differ only in that a full one has a queue. Resetting stalled strands would cancel the debt, but new handshakes cost about as much. Not built.

## Admission

| option | |
|---|---|
| By the time that commits take. | It cannot tell a slow disk from a full pipe, and failed before: see admission.md. |
| By the room in the lane alone. | Built first. 1,071 entries were uncommitted at 250 kbit/s, since each new relay's lane is empty and its limit still 150 Mbit/s. |
| **By that room, and by what the follower has yet to acknowledge, in bytes and in age.** | Chosen. Disks do not come into it, since a follower says what it has received. |
| By the narrowest link to any voter. | One member's bad link would slow all. The leader goes by the best majority. |

## Rounds at a low rate

A root entry every 2 ms cost more than the writes. With under 24 entries waiting they are now 8 ms apart, and a block of under four pieces stays open
20 ms. At 500 writes/s the fullest pipe carried 5.9 Mbit/s on average over a run of `narrow` before, and 3.8 with the first change. The second is not
measured alone. The first adds about 3.5 ms to a wait of 80, by reckoning.

## Coming back

From its floor a link took 2 s to reach 3 Mbit/s after the pipe had widened, so new writes waited 2.6 to 2.9 s. The limit now rises faster the further it
is past the last width, and by more for each round with no queue. That gave 2.2 s. The price is that it overshoots a pipe that has not widened: from
2.6 to 11.6 Mbit/s on a pipe of 4, once. So an overflow that follows a rise takes the last clean rate for the width.

The whole scenario then gave no election, and 7 writes of 23,000 waited up to 2.1 s, so it still fails. Doubling what a clear round adds, with shorter rounds, gave
2.8 s and a queue of 187 ms in the pacer's own test, and was not kept. The link takes about 1.1 s to reach 10 Mbit/s. The rest is the clients: "busy" has
halved their windows to a write or two, and a new write waits behind the last 2 s of older ones.

The brake also seems to have fired on a receiver that was only short of processor time, and cut 67 Mbit/s to 4. It now asks the kernel whether packets are missing.

## A leader on a bad line

At 30% loss a strand carries about five packets a second, so no parity gets 2,000 writes/s through. The pulse made that worse, 3.3 s for 2.3, since the leader
no longer fell silent. It now resigns, which came 0.5 to 1.1 s after the loss began, and gave 2.4 to 2.5 s. The rest was its own clients, who stayed with it, and the new
leader's choice of it as a relay. So it names no leader to clients for 3 s, and is the last choice as a relay. Four strikes of 25 to 30%, two of them at the
leader, then gave a worst wait of 1.74 s, at a load average of 192. A busy machine shows queues that are not the path's, and then a bad
line passes for a crowded one. That gave 3.6 s in an earlier run, at 163.

## A joiner

At 5,000 writes/s on 20 Mbit/s, a joiner's 8 MiB left at 150 Mbit/s. The link that commit needed was cut from 10 Mbit/s to 3, that region's clients moved to the
leader, and their traffic kept the pipe full.

| the link to a joiner | |
|---|---|
| like any other | Writes waited 3.1 s, with 13 voters. |
| begins at 4 Mbit/s and rises 15% a round | It overshot after 3 s, with the same end. |
| **rises 10%, then 2% near the last queue, and waits while a voter's link is full** | No write waited 1 s at the three nodes that we watched. |

In none of these did the joiner catch up. It needs its own copy of the entries, 7.5 Mbit/s, beside the voters' 10.5. Feeding it from a neighbour is the real cure, and is not built.

## Reading from one goroutine

`linkprobe` at 37 Mbit/s for 8 s, 160 ms, 0.1% loss, side by side, twice. These are the receiver's figures.

| | CPU s | thread switches | p50, ms |
|---|---|---|---|
| a goroutine for each strand | 3.84, 4.27 | 72,000, 81,000 | 2.0, 1.7 |
| the same, and wake a lane's handler only for a whole frame (not kept) | 3.86 | 72,000 | 1.9 |
| **one goroutine and an epoll set** | 2.71, 2.86 | 47,000, 51,000 | 1.9, 1.8 |
| both (not kept) | 2.78 | 50,000 | 1.8 |

That is still about 80 µs a packet, where a read and its decryption need under 5. Go's own poller still wakes for each socket, and the receiver also sends 1,000 acks a second.

## Twenty-five voters

In five regions, at 20 writes/s, every promise held. A node had 960 to 1,040 descriptors and 185 to 305 MB. A follower used 0.12 of a core, and the leader 0.31.
The machine was too busy to try the peak.

## What is left

- Clients leave a node that lags for the leader, and then cross the narrow pipe themselves, outside any limit.
- At 1 Mbit/s only 20 to 40 writes a second are saved, and some that were admitted take over 2 s. The suite's own echoes take about a third of that pipe.
- A short link that is too narrow is not gauged.
- At 5,000 writes/s on 4 Mbit/s there was no election with 7 voters or 13, but new writes waited 5 to 8 s (7 voters) and 21 s (13) after the pipe had widened. The machine
  could not drain the backlog, and with 13 it missed the bound before the fault too. It needs a quiet machine.
- A machine that is starved of processor time shows queues, which cut the limit. Admission now follows the limit, so that may slow a drain. It is not measured.

## A pause was taken for a bad line

In two runs of `lossy` under the race detector, at 1% loss and 40 writes a second, the leader resigned because "its links lose too many packets".
We first blamed chance, since four resends in a round of under 50 packets passed 8%, and asked for a second such round unless the first had over 12.
That guess was wrong, and the test failed again. Its report showed that the process which carries the packets had stood still for 286 ms.

So we stopped that process for 200, 290 and 350 ms, and printed each round. After a pause TCP's timers have fired on every strand, and 20 to 90% of a round's
packets count as sent again, though none was lost. The other side reports each as a duplicate (DSACK), but those reports are read one or two rounds later.

| rule | rounds in which some link seemed bad, with three pauses a run | elections |
|---|---|---|
| Two lossy rounds in a second, or one with over 12 resends | 90, 30, 43, 68, 35, 72 | 1 in 6 runs |
| Take off the duplicates, and ask for two lossy rounds in a row | many, in its one run | |
| **The same, with three rounds** | 4, 0, 0, 0, 0, 0 | none |

The four were on an idle link whose new strands had been slow to shake hands. A strand's count now begins when it joins.

It costs time on a line that is really bad. With 28% loss at the leader and 500 writes/s, in four pairs of runs, it resigned after 0.9 to 1.3 s where it had taken 0.6 to 1.2.
The worst waits were 1.47, 1.60, 1.69 and 2.39 s, against 1.25, 1.43, 1.43 and 1.74. We took that, since short pauses are common and such lines are rare.
