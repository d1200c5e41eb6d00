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
| By the time that commits take. | It cannot tell a slow disk from a full pipe, and failed before: see [admission](admission.md). |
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

## Writes that come just after the pipe has widened

`regions --scenario narrow --seed 400003 --duration 45s` breaks `two-seconds`. It is traced here, and [full-link](../bugs/links/full-link.md) has what was done about it. We logged each sending and answer in the clients, and the
leader's log and the links' limits ten times a second. The suspect was the SDK's credit. The traces do not show new writes behind a deep queue at the leader: in two late drains
it had under 1,000 uncommitted by 1.2 s, and the late writes were still with far clients. We ran no build without credit, so its share is not measured.

| cause | evidence |
|---|---|
| **Admission opens when the path is fullest.** After 3 s with no timely pong the reach is 0, which `Gauge` and `rootInterval` take for a near majority. | It came in 16 of 18 narrow spells. The leader took up to 8,000 writes on links of 0.2 Mbit/s. |
| **A far node's link to the leader comes back late.** It jumps from its floor only after it has carried a full packet, so only once its clients are back. | The leader's links had first jumped by 0.14 to 0.56 s. The followers' first did so after 0.27 to 1.66 s, often to 3 to 6 Mbit/s, and two not at all. Meanwhile a node held up to 7,000 writes. Credit and "busy" rightly keep its clients' windows at 40 to 600 writes. |
| **Clients cross the narrow pipe.** The leader answers a probe, so their own node seems stuck. | Together they changed nodes 10 to 25 times a second, and sent up to five times the load. Writes on such a connection took 2 to 4 s on a pipe that was wide again, presumably since TCP had backed off. |
| A change of node forgets "busy". Writes that are in flight or to be sent again never count as a backlog. | Windows went from under 100 writes to between 4,000 and 10,000. |
| A refusal of a recalled copy is ignored, though it covers every copy. | 686 in one run. One write was refused after 0.5 s, and told so after 4.1 s. No change was tried. |
| A limit rises on a narrow pipe that is only quiet, and admission believes it. | 6.3 Mbit/s on a pipe of 1.6, and 2,100 writes taken. |

### What was tried

| change | what it gained alone | |
|---|---|---|
| *Gauge* the links while the reach is 0 (1f35e1e, with a test in the simulator) | The most uncommitted fell from 5,200 to 8,300, to 700 to 2,600. Late writes were about halved, and fewer in each of nine pairs. The bound after the widening broke in 12 runs of 13, against 15 of 16. | **Not kept: 3 runs of 13 had an election, against none of 16.** |
| *Window*: after a recent "busy", or with old writes to send again, a change of node starts as after an outage | Nothing, in one run. | Not kept. |
| The same, and the window that "busy" left is *kept* | Fewer late writes, with the gauge too. The bound still broke in 6 runs of 8. | Not kept. |
| Clients *stay* in their region when its nodes stall | Too few runs to tell after the widening. It was worse beside a joiner, where the region does lag. | Not kept. |

The elections are an older fault that the gauge uncovers. A queue on the way back passes for "its links have turned slow", and the leader begins to pass the lead. It did in 5 of the 16
runs without the gauge, and never finished, presumably since no heir could get so long a log. With the gauge it began in 4 of 13, and finished in 3. **The next step is to
hold `behindSlowLinks` back while a link is crowded, and then to bring the gauge back.** The bound after the widening also needs the second and third causes cured.

### Every run

Two or three ran side by side, beside other tests, at a load average of 15 to 43. The first six overlapped for about 15 s. That is harsher than the runs in which the fault was found.
The code is that of 855e429. Runs that began in the same minute are mostly pairs. *Late* counts answers that took over 2 s, to copies sent while the pipe was too narrow.
The two columns of waits give how many writes broke the bound, and the worst wait in seconds.

| | began | most uncommitted | late | after the widening | at 10 Mbit/s, with a joiner | terms |
|---|---|---|---|---|---|---|
| as it was | 12:23 | – | – | 74; 2.34 | 3; 2.25 | 1 |
|  | 12:23 | – | – | 89; 2.37 | 26; 2.35 | 1 |
|  | 12:23 | – | – | 204; 2.83 | 7; 2.44 | 1 |
|  | 12:39 | – | – | 3; 2.21 | 262; 2.97 | 1 |
| as it was, traced | 12:24 | – | 15,937 | held | 14; 2.55 | 1 |
|  | 12:24 | – | 5,804 | 53; 4.92 | held | 1 |
|  | 12:24 | – | 16,804 | 3; 2.02 | 2; 2.23 | 1 |
|  | 12:31 | 5,518 | 11,200 | 46; 2.38 | held | 1 |
|  | 12:32 | 5,232 | 20,616 | 104; 2.21 | 176; 2.66 | 1 |
|  | 12:33 | 5,955 | 22,461 | 51; 2.99 | 17; 2.96 | 1 |
|  | 12:34 | 7,677 | 20,437 | 15; 2.11 | 7; 2.36 | 1 |
|  | 12:35 | 8,295 | 18,187 | 14,709; 17.70 | 10; 2.31 | 1 |
|  | 12:36 | 5,834 | 10,055 | 2,498; 9.14 | held | 1 |
|  | 12:40 | 5,738 | 15,445 | 67; 2.91 | 9; 2.58 | 1 |
|  | 12:41 | 7,793 | 9,201 | 8; 2.16 | 34,096; 24.34 | 1 |
|  | 12:42 | 7,866 | 24,471 | 67; 4.26 | 21; 2.91 | 1 |
| gauge, whenever the reach is 0 | 12:29 | 2,098 | 7,475 | 8; 2.25 | 54; 2.56 | 1 |
|  | 12:29 | 1,178 | 5,000 | 3; 2.07 | 29; 2.33 | 1 |
|  | 12:31 | 1,160 | 5,375 | held | 335; 3.15 | 1 |
|  | 12:32 | 844 | 9,557 | 253; 2.96 | 22; 2.35 | 1 |
|  | 12:33 | 722 | 11,883 | 76; 5.05 | 5; 2.19 | 1 |
|  | 12:34 | 1,396 | 8,208 | 2,142; 3.33 | held | 2 |
|  | 12:35 | 2,552 | 6,730 | 6; 2.37 | 176; 3.27 | 1 |
|  | 12:36 | 1,571 | 8,005 | 9; 2.37 | 75; 2.16 | 1 |
|  | 12:36 | 709 | 9,639 | 51,763; 29.81 | 617; 3.48 | 1 |
|  | 12:39 | – | – | 512; 4.67 | 1,454; 3.57 | 2 |
| gauge, only behind a crowded link | 12:40 | 1,282 | 12,015 | 1; 2.02 | 459; 4.76 | 2 |
|  | 12:41 | 1,243 | 6,544 | 41; 2.73 | held | 1 |
|  | 12:42 | 785 | 5,985 | 2; 2.09 | 24; 2.79 | 1 |
| window | 12:26 | – | 12,533 | 204; 4.18 | 91; 2.38 | 1 |
| window, kept | 12:26 | – | 2,941 | held | 198; 3.63 | 1 |
|  | 12:26 | – | 9,409 | 85; 3.02 | 8; 2.19 | 1 |
| gauge; window, kept | 12:29 | 585 | 1,821 | 44; 2.60 | held | 1 |
|  | 12:31 | 1,366 | 7,259 | 49; 2.41 | 681; 4.12 | 1 |
|  | 12:32 | 1,701 | 4,493 | held | held | 1 |
|  | 12:33 | 2,060 | 5,832 | 23,034; 21.06 | 185; 2.72 | 1 |
|  | 12:34 | 1,606 | 4,525 | 35,949; 27.02 | 330; 2.77 | 1 |
|  | 12:35 | 1,641 | 5,067 | 3; 2.05 | 46; 2.50 | 1 |
| stay | 12:27 | – | 6,928 | held | 189; 3.20 | 1 |
|  | 12:27 | – | 3,949 | 479; 2.28 | 1,762; 3.91 | 1 |
| stay; window, kept | 12:27 | – | 4,094 | 8,161; 8.39 | held | 1 |

Two more faults show here.

- **The bound also broke at 10 Mbit/s with a joiner**, in 13 of the 16 unchanged runs. In those that we traced, clients had left their node and crossed the pipe, or had ignored a refusal.
- **The seven waits of 8 to 30 s** came when the next round narrowed the pipe to 10 Mbit/s only 0.6 to 1.3 s after it had widened, with much of the backlog left. The leader's links then kept to about 3 Mbit/s,
  which is hardly more than the load, and new writes did not stay ahead of the backlog.

`blackout` at 8,000 writes/s for 20 s shows no cost of the gauge beyond the noise, but breaks the bound on so busy a machine. These are the worst waits in seconds, side by side, by seed.

| | without | with |
|---|---|---|
| whenever the reach is 0; seeds 1 and 2 | 1.52, 1.98 | 2.30, 2.09 |
| only behind a crowded link, as committed; seeds 1 to 6 | 2.44, 1.81, 2.26, 1.86, 1.78, 1.68 | 2.53, 1.88, 2.33, 1.70, 1.70, 1.68 |
