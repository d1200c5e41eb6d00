# The peak, a third time: what is left of the wait and of the processor time

This follows [twelve-voters.md](twelve-voters.md). **The problem:** at 25,000 writes/s with 12 voters on one machine, the p99 was 9.6 ms and a write took 353 µs of the nodes' CPU when callers shared signatures.
With a signature for each write it was 11.1 ms and 445 µs. The goals were 6.8 ms and 248 µs, and 9.1 ms and 319 µs. **All four are missed.** This page says where the rest lies, and what we tried.

## Method

We used the tracer of that page again, and did not keep it. Variants took turns every 250 ms within a run of about 20 s. "Turns' p99" is the median of the p99s of a variant's turns, which leaves rare stalls out.
On a quiet machine that resolves about 0.15 ms in the p50, 0.6 ms in the turns' p99, and 10 µs of CPU. On a crowded one, two copies of one variant once differed by 0.6 ms in the p50. The tracer itself costs CPU, so only differences count.

The machine is a virtual one with 32 Zen 3 threads and one disk, unless a row says "Zen 5". That is 16 threads of a machine whose other 16 and whose disk were in use.
"Modelled" means 6 to 9 voters there, with their folders in memory and a sleep of 0.2 to 0.7 ms for each sync. Callers share signatures unless a row says otherwise.

## A write's timeline

In µs: the mean of the writes around the median, and of those around the p99, before any change. The floor is our estimate for this design on this machine.

| | median | p99 | floor | what sets the floor |
|---|---|---|---|---|
| the generator is late | 110 | 280 | 50 | a wake-up |
| the SDK gathers, signs and sends, and the leader reads | 1,170 | 1,360 | 150 | a signature and a hop, with no gathering |
| admit, check, judge | 290 | 350 | 120 | a beat's ten writes |
| wait for a root entry | 1,060 | 1,340 | 800 | half of 2 ms, less half a beat |
| seal | 100 | 120 | 60 | a signature, the digest and the root |
| to the sixth follower | 430 | 780 | 200 | six writes to sockets, and a wake-up |
| it checks and applies | 340 | 380 | 250 | |
| the log's sync, with its queue | 810 | 5,030 | 660 | see below |
| the counter's | 670 | 2,200 | 660 | |
| sign, and back to the leader | 230 | 240 | 130 | |
| certificate | 190 | 250 | 40 | |
| proof | 180 | 340 | 80 | |
| to the client, which verifies | 500 | 740 | 300 | twelve writes, a wake-up, seven signatures |
| in all | 6,070 | 13,400 | 3,500 | |

**The disk.** Ten threads that did nothing but a round's two direct writes, every 2 ms, took 1.3 ms for the seventh to finish, and 3.6 at the p99 (Zen 5). One thread alone took 0.38.
This file system has no journal, and also writes the inode at most syncs. Without that the ten took 1.0 and 2.6, but we know no way to leave it out that is safe on every file system.
With all folders in memory the whole system had a p50 of 4.1 ms and a p99 of 7.6. So even a disk that cost nothing would not have met the goal.

**The kernel queues threads beside idle cores.** A trace of its scheduler showed 47% of all wake-ups waiting for a core that was busy, while 20 of the 32 were idle. Such a wait had a p90 of 0.35 ms and a p99 of 0.8,
and about 1.2 ms at the median behind a store's write. A wake-up on an idle core has a p99 of 0.12. So every hop of a write, and even the generator's own sleep, has a p99 of 1.1 to 1.5 ms, and a write makes about eight.
That is the tail which no stage explains. This kernel has a setting that packs threads onto few virtual cores, and we take that for the cause. We did not change it.

## The processor time

In µs a write, by `perf`, before any change.

| | leader | a follower | all twelve | floor | what sets the floor |
|---|---|---|---|---|---|
| rules, rows, digest, tree, store, archive, page faults, collector | 14.6 | 11.3 | 139 | | see [the cost of a row](cost-of-a-row.md) |
| members' signatures, and the root entry's | 3.8 | 3.4 | 41 | 25 | 0.3 signatures a write, of 38 additions each |
| the same with a signature for each write | 11.0 | 10.4 | 126 | 80 | |
| syncs of the log and the counter, and checks that their files are in place | 5.3 | 4.2 | 51 | 30 | four waits for the disk in each round, on ten nodes |
| Go's scheduler and monitor, and waking threads | 16.3 | 3.9 | 59 | 18 | one wake-up for each message and beat |
| sockets, in the kernel | 19.0 | 0.9 | 29 | 16 | 21 writes in each round at the leader |
| TLS | 5.5 | 0.5 | 10 | 5 | |
| signing and checking checkpoints | 3.0 | 0.8 | 12 | 9 | |
| consensus, pipeline, links | 7.3 | 1.6 | 25 | 12 | |
| intake, admission and proofs | 7.1 | 0.1 | 8 | 4 | |
| the rest | 2.0 | 0.6 | 9 | | |
| in all, with shared signatures | 84 | 27 | 383 | | |

About half goes by the round and not by the write, and no part of that half has a sixth of the whole. Most of that code runs on a cold core.

## What was kept

| change | p50, ms | turns' p99, ms | CPU, µs | |
|---|---|---|---|---|
| [No timer slack, and a sleeper that calms Go's monitor](wake-ups.md) | −0.07 | −0.2 | −18; −9 with a signature for each write | A lone write took 3.1 ms against 3.5. At 220,000 batched writes/s a write took 108 µs against 105, with a p99 of 78 ms against 58. Each is one short run. |
| The log is read back in one piece, and not frame by frame | | | −2 in the profile | That took 9 ms, on all nodes at once, and covered 42 to 50% of the slowest hundredth in two runs of five. It now takes 2 ms. |
| A client's writes stay on one connection for 16 ms | −0.16, −0.25 | +0.7, −0.6 | −15, −10 | Only a client with several connections gains, as the benchmark's have. The SDK's default is one. |
| A round ends with a beat's writes | −0.04, −0.09 | −0.6, −0.8 | +8, +3 | The wait for a root entry fell by 70 to 110 µs, but there were up to 8% more rounds. We take it that Go had run the root entry's timer as the beat woke a thread, just before the beat's writes. |
| Followers are shown a round early only if it is much work | +0.05 | −0.1 | −24 | Other runs gave −0.2 to +0.3 ms, up to +0.7, and −9 to −39 µs. Writes that are signed alone are still shown, which gains them 0.4 ms. |
| The leader hashes its tip once for all followers | | | −0.7 in the profile | |
| Busy keys no longer push out each other's wide tables | | | | Found by reading, and shown by a test. Twelve members and twelve voters are more than the 20 that fit, so a key would lose its table about once a minute. No run here was long enough to meet it. |

With all of these, and with that day's cheaper rows, two runs of 20 s gave a p50 of 5.8 and 5.9 ms, a p99 of 9.4 and 9.9, and 308 and 315 µs. By `perf` the leader took 70 µs and a follower 21, where they had taken 84 and 27
on another such machine. With a signature for each write, the turns' p99 was 9.8 ms and the CPU 438 µs, in a run so short that it includes building the wide tables. **So the CPU fell, and the p99 did not.**

## Attempts on the largest part of the wait

That is the two gatherings, the SDK's and the round's, at 2.2 ms.

| attempt | p50, ms | turns' p99, ms | CPU, µs | |
|---|---|---|---|---|
| **Clients in step with the rounds.** This is the change of design. Each sends once a round, 0.8 ms before the root entry. | +0.2 | +1.4 | −39 | The prototype used the machine's one clock, so a real protocol could only be worse. All twelve requests come together, nothing can be shown early, and one that is late loses a whole round. Showing nothing early saves the same CPU by itself. |
| The same, 1.2 ms before (Zen 5) | −0.4 to +0.1 | −0.4 to +0.1 | −28 | |
| The SDK's longest gap is 1 ms, not 1.5 | 0, +0.1 | +0.4, +0.3 | +22, +18 | What a write gains at the client, it loses to the further signatures. |
| The SDK's timer is the kernel's, since Go's can be 1 ms late | +0.1 | −0.2 | +25 | Modelled, the gathering's own p99 fell from 1.85 to 1.5 ms. |
| Rounds 3 ms apart | +0.6 | +1.2 | −25 | |

## Other attempts

| attempt | p50, ms | turns' p99, ms | CPU, µs | why not |
|---|---|---|---|---|
| A bound: no sync of the counter | −1.0 | −0.9 | 0 | The promises need it. Running both syncs at once could gain no more. |
| A bound: the log is synced while the round is checked (modelled) | −0.16; −0.35 with a signature for each write | −0.7; −0.2 | −16; −7 | A restart, a recovery and a node that has lost its counter would each have to cope with unchecked entries in the log. |
| Seven followers fed at once, not nine | 0 | +0.7 | −14 | |
| Only six are shown a round early | +0.2, +0.4 | +0.5, +0.8 | −6, −2 | |
| Showing at two fifths or three quarters of a round (modelled) | −0.1, 0 | within the noise | −4, −6 | |
| The beat's goroutine reads and judges, and wakes no other (modelled) | +0.06 | +0.4 | +4 | |
| Housekeeping at the kernel's lowest priority | 0 | −0.1 | +5 | |
| `SCHED_BATCH` for nodes and clients, so that no wake-up preempts | −0.25 | −0.3 | −10 | It answers this kernel's packing. Beside any other busy process each wake-up would wait for a time slice. |
| Links wait through a second epoll set, to keep a follower off the leader's core (modelled) | +0.2 | +0.3 | +11 | As many wake-ups queued as before. |
| No branch on a digit's sign in a signature's check | | | 0 | 5.2 to 5.7 µs a check either way, on Zen 5. |

**Not built.** Threads that wait in `epoll_wait` and carry a round to its end would save about 12 µs by the profile, and need sockets taken from Go's poller.
A batch equation needs the leader to send R/8 with each signature, if it is to give exactly the same answers. By our count it then takes 245 products a signature against 266, for the 25 of one message. It gains only from some hundreds on.

**Wrong guesses.** We took slow writes that came twice a second for the client's collector, which in fact ran every 5 s. And one run showed the sleeper saving 34 µs, until we saw that the tracer had undone the timer slack in the other variants.

## Between regions

Round trips are 80 ms (A–B), 160 (A–C) and 180 (B–C). Each region has four voters, a majority is seven, and A leads. Signatures go straight to the region that needs them, so no write waits for the leader's certificate.

| a write from | its way | floor, ms |
|---|---|---|
| A | entries to B, and B's signatures back | 80 |
| B | to the leader, and entries back with A's signatures just behind | 80 |
| C | the same. B's signatures would come after 210. | 160 |

One run of `tidewater-faults regions` for 25 s on a quiet machine gave these p99s, in ms. It had the changes above and links that send datagrams, and we did not measure their shares.

| | A | B | C |
|---|---|---|---|
| a write | 98.9 | 103.1 | 181.5 |
| over the floor, for a goal of 25 | 18.9 | 23.1 | 21.5 |
| over the echo's p99, for a goal of 10 | 15.7 | 19.9 | 18.3 |
| a write before those changes, in a run of 12 s | 97.8 | 112.0 | 235.7 |

So the first goal was met in a run that is too short to count as held, and **the second is missed.**

The median write is 10 to 12 ms over the echo: 1.9 in the generator and the SDK, 2.2 waiting for a root entry, about 2.5 in relays and hops inside regions, 1.3 checking and judging, 1.5 in syncs, and 1.0 for the answer.
Each region needs seven of eight voters, so two slow ones hold it up, where on one site it takes four.

| attempt | p50 in A, B and C, ms | CPU, µs | |
|---|---|---|---|
| Rounds 2 ms apart, not 4 (Zen 5, 15,000/s) | −0.2, +1.0, +1.0 | +59 | Twelve nodes' syncs queue for one disk. With a disk each this should gain 1 ms, and 2 at the p99. |
| The SDK's longest gap is 0.7 ms | +0.4, +0.9, +0.7 | +25 | |
| Far followers are shown a round early too | −0.8, −0.3, −0.3 | 0 | One run on a busy host. It would double the messages on links that are at their goal for bytes. |

**A "not now" costs its neighbours a round trip.** About 0.4% of the fault suite's writes were cut short and sent again, and about as many waited behind those. We take the cause to be the rule that a request stops at a valid write
which follows a "not now", since that suite sends two wrong transfers in every hundred writes. So in that suite the p99 is at least the 99.4th percentile of all the others.

## Eight cores for each node

We had no separate machines, so this is by proportion. With three voters on six Zen 3 threads each, the leader took 29 µs for a single write at 151,000 a second, and a follower 18. Eight such threads would be 90% busy at 250,000.
About 9 of the leader's µs serve its own clients. **The generator was the limit there:** with 14 threads it fell 0.5 s behind, while the rest of a write's way took 24 ms.

We forced all clients away from the leader, to see what steering could gain. Writes were signed alone, and each figure is one run of 6 s.

| | offered | at the leader | at the others | nodes' CPU |
|---|---|---|---|---|
| five voters on two Zen 5 threads each: p50 and p99, ms | 60,000 | 13, 58 | 9, 43 | +13% |
| the same | 80,000 | 20, 238 | 24, 226 | +16% |
| twelve voters on one busy machine: saved a second | 90,000 | 66,000 | 51,000 | +18% |

So it did not raise the rate that held, and we built no rule for it. A member that writes to its own node is steered already.
