# One write, traced from end to end

This follows [round.md](round.md). Seven voters and the generator share a virtual machine with 32 threads (Zen 3) and one disk.

## Method

Every process wrote its steps to shared memory under one clock, and a script joined them by position. Variants took turns every 130 ms
within one run, and a variant's figure is the median over its turns. That resolves about 0.15 ms in the p50, 0.5 ms in the p99 and 10 µs of CPU.
It hides rare stalls, so those p99s are lower than a whole run's. The tracer was not kept.

## Where it stands

Runs of 60 s at 25,000 writes/s, in turn, each build with its own generator. The host was busy during the first two runs of 89f8e56, so only the third compares.

| | 89f8e56 | 11e7b65 | best known | ratio | goal |
|---|---|---|---|---|---|
| p50, ms | 10.7, 6.5, 4.2 | 4.4, 4.0, 4.2 | 2.5, 2.2, 2.1 | 1.7–2.0 | |
| p99, ms | 53, 17, 8.8 | 10.3, 9.7, 12.6 | 3.4, 3.0, 2.8 | 3.0, 3.2, 4.5 | 1.5, missed |
| the generator's own lateness, p99 | 6.2, 2.6, 1.3 | 2.5, 2.3, 2.9 | | | |
| CPU, µs a write | 439, 440, 418 | 298, 291, 298 | 235, 200, 198 | 1.3–1.5 | 280 and 1.0, missed |
| a lone write's p50, ms | 6.5, 2.9, 2.7 | 2.5, 2.2, 2.4 | 1.71, on another such machine | 1.3–1.5 | 1.2, missed |
| a node's share of a core at 63/s, % | 17.6, 11.0, 10.8 | 7.9, 7.6, 7.6 | | | 8, met |

**The whole run's p99 did not improve.** The third run of 11e7b65 had one stall of 194 ms on a quiet host, which we have not explained.
Clients' connections still use BBR, whose probes last 200 ms; we did not test that. The CPU includes other work of that day, on signatures, digest and store.

Beside a flood the others' p99 was 16.6 ms (12 s) and 22.4 (25 s), against about 10. Memory after 25 s was 964 MiB against 519–528, which misses the goal of 1.2.
The heap is fixed, so we take the rest to be the cache, which grows with the rows written. We did not measure it with a full cache, or in a drain.

## The budget

In µs: the mean of the writes around the median, and of those around the p99. "After" is a variant close to the final code.

| | before: median | p99 | after: median | p99 |
|---|---|---|---|---|
| the generator is late | 90 | 550 | 190 | 520 |
| sign, send, and the leader reads | 340 | 600 | 170 | 740 |
| admit, check, judge | 190 | 650 | 140 | 320 |
| wait for a root entry | 530 | 420 | 570 | 870 |
| seal | 170 | 250 | 160 | 190 |
| to the third follower | 470 | 1,580 | 390 | 880 |
| it checks and applies | 560 | 820 | 280 | 560 |
| the log's sync, with its queue | 710 | 1,610 | 600 | 1,120 |
| the counter's, with its queue | 600 | 1,140 | 460 | 940 |
| sign, and back to the leader | 400 | 1,080 | 240 | 740 |
| certificate and proof | 310 | 540 | 360 | 570 |
| to the client, which verifies | 340 | 780 | 220 | 550 |

The syncs are the largest part, at 1,060 µs against the roofline's 720. No one step makes the tail. Writing a message takes a thread's wake-up, which
alone has a p50 of 84 µs and a p99 of 577 here, and a write needs over a dozen. With the folders in memory the p99 was still 7.9 ms.
On a busy host, vCPUs wait for cores and the p99 is anything up to 130 ms.

The leader's collections cover 0.5% of the time and 1 to 11% of the slowest hundredth. Its writes to the store cover 11% and about 25%. Go's tracer put most of
the leader's scheduling delay in two hand-offs: reader to worker, and prover to writer.

## Each change alone

| change | p50, ms | p99, ms | CPU, µs | kept |
|---|---|---|---|---|
| Spares stay through health reads and short stalls (b2dfd07) | | | −51, against none, on a busy host | yes. A spare had synced 760 times a second, and now 120. |
| One goroutine does both syncs (6cf6c6d) | not measured alone; the counter's queue fell from 120 to 70 µs | | | yes |
| The sender writes a small frame (ebb8fb1) | −0.14 | −0.5 | −20 | yes |
| The same for all frames | +0.4 | +0 to +0.7 | −10 to −20 | no: it holds the ordered goroutine |
| The prover writes the replies (69d39d4) | −0.35 to +0.07 | −0.1 to −0.8 | −13 to −19 | yes |
| Space root entries past two in flight (3070fce) | 0 | −0.3 to −0.9 | −12 to −23 | yes |
| Show voters three fifths of a round early (617e263) | −0.1 to −0.2 | −0.3 to +0.3 | +20 | yes, with the next |
| About two in flight (b323e09) | +0.1 to +0.4 | 0 to −0.2 | −7 to −22 | yes; both together gave −0.1, −0.35 and no CPU |
| A fixed heap, touched when load begins (af6c351) | | 10.0, 9.1, 10.5 against 17.7, 10.0, 12.0, in runs of 12 s | 0 | yes |
| Huge pages for that heap | 0 | 0 | 0 | no |
| Hash rows while idle (a67eeca) | −0.2, and 0 once hashing was cheaper | 0 | 0 | no |
| Timer slack only on Go's monitor (145d8d2) | −0.1 to −0.3 | −1.3 at first; −0.1 to +0.1 once hand-offs were fewer | 0 to +22 | no |
| The reader checks and judges a small batch itself | −0.1 to +0.1 | −0.3 to +0.3 | −7 to −13 | no: pings would wait for the disk |
| One reader for all members, which reads every 300 µs | +0.2 | +0.2 | −20 | no |
| Wake no worker while two are busy | 0 | 0 | 0 | no |
| Three spares | +0.1 | +1.4 | −22 | no |
| Feed the spares after 10 intervals, not 3 | −0.1 | −0.45 | −7 | no: it lengthens a failure's wait |
| 8 to 12 threads a node | +0.2 to +0.3 | −0.6 to +1.0 | 0 to +12 | no |
| A kernel time slice of 100 µs | 0 | 0 to −0.8 | 0 | no |
| Write to the store every 10 or 20 ms, not 100 | 0 | −0.1 to −0.6 | +4 to +8 | no |

**Timer slack** also stretches the 3 µs nap with which a Go thread waits before it takes over a goroutine that a busy thread has woken. So each such
hand-off can cost 400 µs. Removing hand-offs was cheaper than sharpening the naps.

**Page faults.** While the heap grew, at 4,000 to 9,000 faults a second, the p99 of five seconds was 8.5 to 14 ms. Afterwards it was 7 to 8.5.

**Parsing twice.** The leader still parses its own clients' requests twice. That takes 37 ns and allocates nothing, less than keeping the result would cost.

## The last comparison

Three more pairs of 60 s, on 9db6101. The host was busy in the first pair. Higher rates ran after each peak run of the new build.

| | 89f8e56 | 9db6101 |
|---|---|---|
| p50, ms | 4.57, 4.08, 4.12 | 5.50, 4.52, 4.21 |
| p99, ms | 13.0, 8.4, 8.5 | 17.3, 9.8, 9.0 |
| the generator's lateness, p99 | 1.9, 1.1, 1.1 | 4.2, 2.5, 2.3 |
| nodes' CPU, µs a write | 462, 418, 415 | 309, 302, 294 |
| p99 at 95,000 single writes/s | | 134, 30, 39 |
| p99 at 190,000/s, 64 to a signature | | 40, 39, 37 |

The new build's p99 was longer in all three pairs. The difference is about that of the generators' lateness, but we have not shown that this is its cause.
