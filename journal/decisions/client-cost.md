# What a write costs its client

Seven voters and `tidewater bench` on a quiet machine with 32 threads (Zen 3), unless it says "busy". Runs lasted 3 to 8 s, and builds took turns. CPU is that of the whole generator, in µs a write.

## The budget

From profiles of 8db1bfa on a busy machine.

| µs | 25,000/s | saturated |
|---|---|---|
| signing | 20 | 16 |
| waking threads and putting them to sleep | 23 | 5 |
| writing to sockets | 14 | 3 |
| reading from them | 6 | 2 |
| verifying certificates and paths | 7 | 3 |
| the SDK's queues, locks and garbage | about 13 | about 7 |
| the generator: its sleeps, model and tallies | about 21 | about 5 |
| all | 104 | 41 |
| the roofline's best known, which has no generator | 52 | 16 |

A thread's waking costs about as much as a signature on these machines. Signing is one call of the library, and is what the roofline counts.

## The SDK and the generator, apart

All against the same nodes. Three runs each; the first met a busy host.

| | 8db1bfa | with today's generator | and today's SDK |
|---|---|---|---|
| 25,000/s: CPU | 108, 100, 93 | 112, 103, 96 | 95, 92, 88 |
| p50, ms | 4.5, 3.9, 3.4 | 4.9, 3.9, 3.6 | 4.2, 3.8, 3.5 |
| p99, ms | 13.1, 8.4, 7.3 | 11.7, 8.2, 7.6 | 8.7, 8.4, 8.0 |
| of which the generator's lateness, p99 | 1.5, 1.1, 1.1 | 2.1, 1.4, 1.2 | 2.0, 2.7, 2.0 |
| the nodes' CPU | 360, 301, 285 | 312, 297, 284 | 318, 308, 298 |
| 110,000/s: p99, ms | 205, 94, 104 | 85, 49, 51 | 152, 53, 37 |
| lateness, p99 | 148, 61, 52 | 25, 9, 6 | 44, 7, 10 |
| CPU | 43, 45, 46 | 47, 49, 46 | 48, 49, 49 |

**The gain at saturation is the generator's, and no user's.** The SDK's is a tenth of its CPU at the peak, of which the nodes may pay most, since they get more packets: 10 µs here, and 2 in another set.
It shortens no wait of a write that is signed alone. The lateness rose because the pacers now do the SDK's work, which was part of the same wait before.

## Each change alone

| whose | change | gain | kept |
|---|---|---|---|
| generator | Pacers are not tied to threads. Each wait for a lock had cost two switches of threads, so they were late with most cores idle. | Busy, 100,000/s: 696 ms late became 21. | yes |
| generator | They sleep on a timerfd. | None beside that. | no |
| generator | Four or eight pacers at 25,000/s, not two. | Lateness 2.1 to 1.5 ms, the same p99, and 12 to 28 µs more. | no |
| generator | Slices of 100 µs from the kernel's scheduler. | Within the noise. | no |
| generator | Tallies and workers for each pacer. | Busy, 280,000 reads/s: 432 ms late became 53. | yes |
| SDK | The caller signs under load too. | 107 to 101 µs. | yes, below 7,000 calls a second |
| SDK | Whoever signed writes to the socket. | 107 to 98 µs; with the last, 83. | yes |
| SDK | Those two, each on and off every 130 ms within one run. | p50 within 0.1 ms, and no order in the p99. | |
| SDK | A write waits for company for a sixteenth of a wait, not 1 ms. | With shared signatures, which is the default: p50 4.5 to 4.0 ms, p99 8.4 to 7.4 (measured at 200 µs, with the socket's change). | yes |
| SDK | A read has no timer. Under load the timers fired, and all reads then contended for two channels. | Busy, 280,000/s: 248,000 with a p99 of 1,208 ms became 279,000 and 58. One run each. | yes |
| SDK | A full window reopens for a run of requests. | Not measured alone. | yes |
| gateway | 8 threads, not 32. | 230–250 µs a request became 166–176, with the same waits. | 12, for slack: 182–206 |
| gateway | `GOGC=2000` | None. | no |

Not tried: one inversion for a run of signatures would save 3.5 µs of 48, but needs a signer of our own that handles the secret key.

## In batches

With 64 writes to a signature, at 40,000 to 60,000 a second on a busy machine, the generator and the SDK took 6 to 10 µs a write. The profile is flat. The sockets and sleeps take about a fifth, the generator's model an eighth,
verifying receipts a tenth, and signing with its hashes nearly a tenth. The roofline's 0.9 µs counts little but the last two.

The largest part that could go was the outbox's map of the last write on each subject, which missed the cache twice for each write, under the writer's lock. It is now a table whose places are fetched for a whole batch together.
In three alternating profiles, `Submit` and `Settle` went from 6.3, 6.9 and 8.3% of the process to 3.9, 3.5 and 3.6%. The whole process's CPU moved by less than its noise, and so did the outbox's benchmarks.

Three things were profiled and left. The client could hash with `treehash` for about 3%, but verifiers must not rest on that package. At 15,000 shared writes a second, the leader's work for its clients is mostly one read and one write
of a socket for each packet, so only fewer packets would cut it. In batches, the store's memtable, flushes and merges take about 4, 5 and 4% of a node, and no function stands out.

## The gateway

At 25,000 requests/s for 8 s, the p99 was 9.9, 7.7 and 7.9 ms, against the SDK's 7.5, 6.7 and 6.3: 1.32, 1.15 and 1.25 times. The 1.5 of before came from runs of 4 s after a warm-up of 1, which
include the first touch of the gateway's heap. These had a warm-up of 3 s. With the short one, three runs gave 1.40, 1.10 and 1.19.

## etcd again

`go -C compare run . --only etcd --rows ROW --rate RATE --duration 5s` offered more than etcd 3.7.5 takes, with no limit on its p99. Tidewater ran for 60 s, once for each row.

| a second | offered to etcd | etcd | Tidewater | its p99, ms | |
|---|---|---|---|---|---|
| single writes | 50,000 | 32,900; 40,500; 42,700 | 105,000 | 64 | 2.6 times, for a goal of 4 |
| in batches of 64 | 100,000 | 57,400; 76,600; 79,400 | 250,000 | **297**, so not held | under 3.3 times, for a goal of 4 |
| linearizable reads | 200,000 | 96,400; 102,400; 99,400 | 320,000 | 49 | 3.2 times, and 2.4 times etcd's earlier 133,000, for a goal of 2 |

At 105,000 single writes the nodes take 180 µs each and the generator 48, which is 24 of the 32 threads. Four times etcd would need 37 at those costs, and 29 even if the client were free.
