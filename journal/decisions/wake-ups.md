# Wake-ups, and Go's monitor thread

## The problem

At 25,000 writes/s with 12 voters, `perf` put 59 of a write's 383 µs in Go's scheduler, its monitor thread and the waking of threads. We counted the switches by their stacks, with 475 rounds a second.

| switches a second | leader | a follower |
|---|---|---|
| waiting for the disk | 2,470 | 2,090 |
| the monitor thread | 420 | 1,680 |
| a thread that has found no work | 3,980 | 890 |
| the poller | 2,360 | 780 |
| the nap before a thread takes over another's goroutine | 970 | 190 |
| preempted | 2,470 | 510 |

The monitor wakes every 20 µs at first, and slows down to every 10 ms while it finds nothing to do. It starts afresh whenever the whole process has been idle, and a follower is idle between any two rounds.
[Earlier](round.md) we had slowed it with a timer slack of 400 µs on every thread. That also stretches the nap in the table from 3 µs to 400, so a goroutine that a busy thread has woken could wait that long. A write meets several such hand-offs.

## What was built

The leader's monitor cost almost nothing, and that showed the way: it is never idle, so its monitor slows down by itself. Go does not count a process as idle while a goroutine is in a system call.
So one goroutine now sleeps in the kernel, 8 ms at a time, for as long as the log is synced at least every 128 ms. It holds one of `GOMAXPROCS`, which the node raises by one.
The timer slack is gone, and so is the restart of the program by which a build with cgo had set it.

This rests on how the runtime behaves, and on none of its private names. If that changes, a node uses about 8% more CPU, and nothing else follows.

## Each option alone

Variants took turns every 250 ms within a run, as in [twelve-voters.md](twelve-voters.md). Callers shared signatures.

| machine | variant | p50, ms | median p99 of the turns | nodes' CPU, µs a write |
|---|---|---|---|---|
| 16 Zen 5 threads | slack of 400 µs, as before | 4.78 | 8.6 | 273 |
| | the sleeper, and the usual slack of 50 µs (kept) | 4.54 | 7.1 | 264, with 9% more rounds |
| 32 Zen 3 threads | the usual slack alone | 5.49 | 8.3 | 379 |
| | slack of 1 µs alone | 5.54 | 8.3 | 380 |
| | the sleeper, and slack of 1 µs | 5.51 | 8.7 | 345 |
| | the holder of the replica runs four more bursts before it passes them on | 5.58 | 8.6 | 385 |

The Zen 5 was noisy, and its gain in the p99 did not show again. On a quiet Zen 3 the change saved 18 µs, and 0.07 ms in the p50: see [the-peak.md](the-peak.md#what-was-kept).
A saturated node has no spare thread, so its monitor runs at full speed, now without the slack. One pair of short runs put that at 3% of its CPU.
