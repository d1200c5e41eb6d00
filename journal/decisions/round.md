# The cost and the wait of one commit round

Seven voters and their clients on one virtual machine with 32 threads (Zen 3) and one disk. Runs lasted 3 to 8 s, not 60, and
variants took turns. Ranges are over three runs. Between hosts, and on a busy one, the same build's p99 moved from 10 to 18 ms,
and its CPU by 5%, so a difference of 1 ms in a p99 proves little.

## Where it stands

| | best known | before | after | ratio | goal |
|---|---|---|---|---|---|
| 25,000/s: p50, ms | 2.34 | 4.8–6.3 | 4.4–4.8 | 2.0 | |
| p99, ms | 3.16 | 9.4–18.6 | 9.0–10.1 | 3.1 | 1.5, missed |
| CPU of all nodes, µs a write | 242 | 427–483 | 361–387 | 1.5 | 1.0, missed |
| p99 over 5,000 connections, ms | | 9.7–20.7 | 9.2–10.0 | | no worse, met |
| the others' p99 beside a flood, ms | | 27–49 | 16–19 | 1.8–1.9 of the above | 3, met |
| the flood's own writes a second | | 42,000–53,000 | 33,000–34,000 | | |
| a node's memory at the peak; beside a flood, MiB | | 453–475; 663–710 | 474–481; 642–652 | 1.35 | 1.2, missed |
| 63/s: p50, ms | 1.78 | 2.9–3.1 | 2.5–2.9 | 1.5 | 1.2, missed |
| 63/s: a node's mean share of a core | | 12.2–12.7% | 8.6–9.9% | | 8%, missed |

"Before" is 1d51caf, which has the direct writes. The roofline was taken 20 minutes earlier, on another such machine.

Saturation had one run each, of a build between the two. Offered 110,000 single writes a second, it saved 96,000, but the generator
itself was 650 ms late, so that says little of the nodes. Offered 300,000 in batches of 64, it saved 196,000 at 106 µs each, which is 21 of the 32 threads.

## The budgets

CPU in µs a write at 25,000/s, before the changes, on a busy Zen 5. The profiler inflates whatever sleeps.

| | leader | a follower | all seven |
|---|---|---|---|
| members' signatures | 12 | 10 | 75 |
| parsing, rules, rows | 11 | 7 | 49 |
| store and archive | 7 | 6 | 43 |
| digest | 4 | 4 | 28 |
| Go's scheduler and its monitor | 16 | 5 | 49 |
| syncs, and the checks that files are in place | 6 | 6 | 40 |
| sockets and TLS | 21 | 1 | 29 |
| signing and checking certificates | 3 | 2 | 12 |
| allocation, collector, page faults | 4 | 3 | 20 |
| the rest | 14 | 3 | 33 |

The first four rows are half of it, and do not depend on the rounds. At 63 writes a second the largest part was Go's monitor thread, with 29%.

The wait at 25,000/s, in µs, from timers in the leader, without spares:

| | p50 | p90 | p99 |
|---|---|---|---|
| from arrival to the reply | 3,620 | 5,110 | 7,890 |
| between root entries | 1,040 | 1,190 | 1,860 |
| the counter's sync; the log's is about the same | 470 | 820 | 1,520 |

The client adds 0.8 ms to the median and 1.7 to the p99, and its generator is itself 1 ms late at the p99. Only 15 to 24% of the
slowest hundredth came near one of the leader's collections. We found no one cause of the tail: the stages that we timed each take two to three times their median.

## Each change alone

| change | p50 | p99 | CPU | kept |
|---|---|---|---|---|
| Direct writes of log and counter (601c2c9) | 5.4–7.5 to 5.1–5.3 | 9.4–23 to 9.9–10.2 | 468–518 to 459–473 | yes |
| Ask for no times when checking that the log is in place | 5.1–5.3 to 4.5–4.8 | to 8.7–10.4 | to 446–453 | yes |
| Reads and writes of clients' sockets that bypass Go's scheduler | same | same | to 437–454 | no |
| One certificate in 10 ms for a near follower (now 8) | same | same | to 424–430 | yes |
| Two spares of six | 4.5–4.7 to 4.7–4.9 | 9.2–10.2 to 9.7–11.2 | to 381–391 | yes |
| Three spares, against two | 4.6–5.3 | 10.7–11.7 | 364–374 | no: one slow follower would stall commit |
| A root entry every 2 ms, not 1 | +0.3 to +0.5 | same | −8% | no: the wait matters more, and it would still miss the goal |
| `GOGC=600`, against 200 | same or worse | 10–22 | same, with 200 MiB more | no |
| The same bypass for peers' sockets | same | same | 0 to −9%; at 63/s −3 to −5% | no: unsafe code for about the noise |
| Give up the processor before a sync, through the runtime's `entersyscallblock` | same | same | 0 to +9%; at 63/s −4 to −12% | no |
| Timer slack of 400 µs on every thread | same | same | −5 to −9%; at 63/s −18 to −23% | yes |
| 500 µs on the monitor thread, and 1 µs on the rest, against that | −0.3 | 0 to −2 | +7 to +10% | no: setting another thread's slack needs a privilege |
| A flood's share of 256, not 1,536 | measured only with the rest: see the first table | | | yes |

**The `stat` calls.** We took them for two cheap system calls. But once a file's times have been read, Linux dates the next write exactly, and the profile
showed syncs writing the inode too. `statx` can leave the times out.

**Spares.** A majority must check each signature, and the others need not: they could already skip those of committed entries.
The price is that commit waits for the third quickest of four, and not of six. At first the leader chose spares anew at each heartbeat.
In the simulator, on links that grew ever slower, that made the longest wait 110 ms for 100. Now there are none for 200 ms after commit has stalled.
Near saturation commit stalls all the time, and spares gained only 3%. If two of the four fall silent together, a write waits 3 ms and the spares' catching up, once.

## Not tried

- Asynchronous syncs. Submitting one can wait for a stalled disk, and a call that Go is not told of would then stop the whole node at its next collection.
- Reading clients' sockets once a round. The leader reads about 15,000 batches a second, and sockets are its largest part.
- A shorter queue at the entry node, which may be where a flood's extra memory lies.
