# Datagrams, and a pacer that classifies nothing

## The problem

Four rounds of fixes had left four known issues about links: [a far too narrow pipe](../bugs/links/too-narrow-stall.md), [a full one](../bugs/links/full-link.md),
[a policer](../bugs/links/policer-costs-election.md) and [a longer lossy route](../bugs/links/longer-lossy-route.md). Read together, their twenty failed attempts met two causes, and a trace then showed a third.

1. **Over TCP a dropped packet is a debt.** A hundred strands repay it for seconds, parity and all, outside any limit.
2. **The pacer guessed what kind of path it had,** from thresholds on delay and loss. An overflow, a policer, a bad line and a lossy route give the same readings, so each rule broke another case.
3. **Clients fled across the pipe that was full.** One client that moves to a distant node dials 32 connections, and hedges each. On a pipe of 1.6 Mbit/s the clients offered up to 7.

## What was built

**Datagrams.** The same shards, blocks and reports now travel in UDP. A report says which datagrams are missing, and only their shards are sent again, within the limit.
[An earlier page](lossy-links.md) had turned UDP down, since it needs keys, a rate limit and a hole in the firewall, and passes no proxy. The keys come from the link's TLS session, the limit exists anyway, and the strands stay for the rest, and for 0.3.0.
Only the two carriers differ (`mail.go`, `deal.go`).

| option | why not |
|---|---|
| Cancel TCP's debt by resetting strands | Tried before, as attempt 7 of full-link. It was worse. |
| QUIC | Not built. Its streams halve their rate at a loss, as TCP does, and have no parity, so we would use only its datagrams. |
| Datagrams, and one plain connection where they do not pass | It would delete the strands. But a network whose firewalls pass only TCP would fall from 25,000 writes/s to 1,700 at 0.1% loss. |

**One rule for the rate** (`internal/transport/pace`). When packets fare worse than usual, cut below what has just arrived. Cut again while that helps. What is left is usual. This replaces the brake, the weather, the trial, and the back-off of jumps.
With it went the leader's rule for a bad line, the repeats of control blocks, the head start of strands, and the waiting of joiners' links.

**Clients stay.** A node says in its answer to a ping that its path to the leader is full. Two earlier attempts had lacked that fact: the leader's refusals did not cross the jam, and a client's own count of losses mistook 1% for an overflow.

**Simulated time.** `internal/lab/lines` steps the production braid over modelled pipes, and the simulator can join its regions with it. Nearly all tuning was done there.

## What each step gained

`narrow` on real packets, with five voters at 1,000 writes/s and 1 Mbit/s (command C of full-link). Each row is one run and adds to the last, at a load average of 40 to 75 on 16 cores. So only large differences mean anything.

| build | late writes | worst wait with majorities up, s | what the trace showed |
|---|---|---|---|
| before | 440 | 4.4 | |
| datagrams and the new pacer | 1,214; 710 | 8.1; 3.3 | The links kept to the pipe within a second. The clients then offered twice its width. The limit took 2.5 s to come back. |
| the jump on quick full packets; a crowded link is not doubted | 46 | 3.5 | 20 to 60 spare connections were dialled in each second. |
| clients are patient with distant nodes that no call needs | 35 | 2.8 | The storm began 1.5 s later, with the first clients that moved. |
| clients stay, unless their node is silent for 1.3 s | 92 | 7.4 | Two or three still moved, which was enough. |
| they stay for 4 s and dial one at a time; a usual loss is forgotten once it ceases; small steps at a width that full packets show | **0** | **0.8** | 4,300 of the 10,000 writes were saved during the spell, where there had been next to none. |
| all of that, with no datagrams | 23 | 3.2 | The node's word to clients was then still given on strands too. |

Seven voters at 2,000 writes/s (command A, for 30 s) gave 12.0 s at the fifth row, and 1.05 s at the sixth. So datagrams alone did not close it, and neither did the rest without them.
The policer's elections ended with the second row: two spells had taken the term from 1 to 7, with stalls of 3.4 to 5.6 s.

## On a quiet machine

These runs had 32 cores to themselves, before and after. The five strained ones ran side by side. Each cell is one run.

| | before | after |
|---|---|---|
| `narrow`, commands A, B and C of full-link, A and B for 30 s: worst wait with majorities up, s | 20.2; 2.4; 5.2 | 1.24; 1.38; 0.79 |
| `policed`, five voters at 1,000/s | 4.5 s, elections, a stall of 8 s | 1.37 s |
| `policed`, seven at 2,000/s | 2.4 s, elections, stalls of 6 and 7 s | **3.6 s,** just after the policer had gone; no election or stall |
| 12 voters at 25,000/s with shared signatures: Mbit/s from the leader's region | 28.1 | 19.3 |
| the same: p99 in each region, ms; nodes' CPU for a write, µs | 100, 105, 185; 458 | 98, 102, 181; 436 |
| the same with 0.1% lost: Mbit/s; p99 | 29.8; the host was starved | 24.0; 100, 111, 192 |

With every datagram dropped from one moment on, at 3,000 writes/s, the worst write waited 0.57, 0.75 and 1.24 s in the three regions, and there was no election. At first that was 4.8 s: a late report passed for proof that datagrams
arrived again, and the pacer cut the strands for the datagrams' losses. With packets of at most 1,280 bytes, datagrams passed in fragments.

## What failed on the way

- **No jump at all.** We hoped that steps which grow bolder would do. In the model a backlog then waited 1.2 to 1.6 s after the pipe had widened, against 0.45 to 0.55 s with the jump. The new jump needs no back-off, since it goes by a *change* in how quick full packets are.
- **Other links' losses passed for the path's own.** With three links on 1.6 Mbit/s, a sample has ten packets. One link took 23% for usual, added parity, and so made it true: 39% were dropped in the worst seed, and 2.5% after the fixes above. On a shared policer this still happens, and up to 40% are dropped.
- **A second copy of each lost piece doubled in every round trip** once over half were lost, until the model's process was killed for its memory. A lost spare is now not replaced. No run on real packets had shown it.
- **A second cut by chance.** With a margin of one standard deviation, a line that loses 28% was cut to its floor in one seed of 20, and writes waited 4.6 s. With two, the worst is 1.3 s.
- **A cut that lands just at the others' share** leaves a queue that neither grows nor drains, which passed for a route (550 ms). A cut that has only stopped the growth is now repeated.
- **A busy machine's delays passed for queues,** and held a link at 1.5 Mbit/s on a pipe of 10. The threshold now follows how much the delay jumps to and fro. With jumps of 30 ms on 40 Mbit/s, a modelled link carries 16 to 21, where it carried 4 to 7. That is still only half.
- **The leader gave its relay up before its link knew of the crowd,** and sent everything again, twice. A link now also calls the path crowded as soon as four of 32 datagrams fail to reach it.
- **One message of 512 KiB went into a lane of 0.2 Mbit/s,** for a region that no commit needed. A message now fits the room of a narrow lane.
- **A sender that woke late lost that time,** so on a busy machine a link sent 1.0 of its 1.6 Mbit/s, and its limit never had cause to rise. It now makes up for 15 ms. Its gain was lost in the noise of a load average of 100. So was that of a leader that keeps no third of the limit for parity, which lengthens its queue, and was not kept.
- **On strands, a stall beyond a proxy passed for a loss.** Missing bytes now count there only while TCP misses packets too. This was found by reading, after a slow run on starved cores.

## After a policer

A policer delays no packet, so nothing shows that it has gone, and each of the links that share it finds the room by steps. The model had three links on 2 Mbit/s, 80 ms apart, and 16 seeds.

| attempt | share dropped | ms until the limit has trebled: median, worst | kept |
|---|---|---|---|
| none | 32% | 1,070; 1,540 | |
| No bold step after a loss is taken for usual on few packets, or late in a spell | 28 to 29% | 580 to 660; 1,700 to 1,900, but 2,470 at 160 ms | no |
| A bold step after 350 ms with no loss | 34% | 630; 890, but a plain queue then drops 27% | no |
| A change of design: know a policer by a cut that ends losses with no queue, and be bold only there | 24% | 510; 1,190, but a lone link then drops 33% | no |
| No high loss is usual for 3 s after a cut has ended losses; a cut is over after 375 ms with no loss; each step adds 100 kbit/s | 24% | 900; 1,430 | yes |

With seven voters at 2,000 writes/s on quiet cores, the worst new write of three runs waited 2.0, 3.0 and 5.6 s before the last row, and 1.9, 2.1 and 2.2 s with it. Those builds kept no third for parity. That stays open, as `slow-after-policer`.

## A stock kernel's buffer

The socket asks for 4 MB, and many kernels grant 212,992 bytes. We asked for that much instead, with 12 voters in three regions at 25,000 writes/s, and an outage of 5 s. Each had three runs on 32 cores.

| buffer | datagrams that the sockets dropped at the peak rate | in the backlog | worst wait once a majority was back, s |
|---|---|---|---|
| 4 MB | 0 | 0 | 3.66; 1.73; 1.94 |
| 212,992 bytes | 0 | 778; 665; 911 | 1.72; 2.06; 2.11 |

The host was short of processors in all six, and more so in the second row. So the cost is not known well, but it is a few tenths of a second at most.

## Costs

A client whose only near node has a narrow line of its own now stays with it, and is told "busy", even if its own way to the others is wide.
There are two carriers to keep, so the product has grown by about 550 lines, though the pacer is smaller. A network without UDP loses the head start, which is two or three round trips after a restart. A link no longer gives way to others who keep a pipe overflowing evenly with under 40% lost.
A link that presses against a policer loses 12 to 24% of its packets, since the policer's burst looks like a path that has widened.

## The thresholds

These are the rules of the rate limit and of datagrams, as of 0.4.0.

| what the link sees | what follows |
|---|---|
| Packets fare as usual. | The limit rises to 2.5 times what has arrived. Near a known width it rises by a tenth in each round trip. Five seconds after the last cut it drifts back up, unless full packets are slow enough to show the width. |
| Twice in a row, 3% more than usual is lost, or there is a queue of 20 ms while the link sends all that it may. A link that sends less heeds only a queue of 80 ms that still grows. On a path that jitters, the queue must be longer. | The limit is cut to between 60% and 85% of what has just arrived. Both ends call the path *crowded* for 3 s. Meanwhile the leader waits four times as long before it gives up a relay, and does not pass the lead for its distance or for slow links. |
| The cut has helped, but not enough, or over 40% is still lost. | The limit is cut again, down to 200 kbit/s. |
| The cut has changed nothing for 250 ms. | That delay and that loss are now usual, and the limit rises again. Another sender's constant queue counts as such too. |
| Full packets suddenly pass much sooner. | The path has widened, and the limit jumps to half of the width that they show. That takes about half a second. After a policer has gone, the limit needs 1 to 1.7 s. |
| The limit is low. | Root entries come less often, down to ten a second. Small frames are gathered for up to 20 ms, and for 40 ms under 1.5 Mbit/s. |

Control frames count toward the limit, but never wait for it. A quiet link takes the limit of one that is about as long and four times as busy, since it may have to take that one's place.
A link to a joiner or an observer *gives way*: its limit starts at 1.5 Mbit/s, rises by at most a quarter in a round trip, and is halved at a queue of 8 ms.

Blocks have parity for 32,768 datagrams after a loss, unless the path was only crowded.

If datagrams stop arriving, four spare strands take over after a round trip and 200 ms, or after 700 ms on a link that is idle, crowded or very lossy. Nothing is lost. The link goes on probing, at least every 5 s, and goes back to datagrams once they pass.

## A needless election that the simulator found

With two strains in a row, about one seed in 30 costs an election. Another voter's line passes its trial while all pipes are wide for a moment, and the leader's is late again by the time that is known.
No fix was tried. The random seeds have one strain each, and `trial-in-a-wide-moment` has this case.
