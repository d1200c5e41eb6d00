# What a write costs, whatever the rounds

Every node checks a write's signature, fetches its rows, runs its rules, hashes it and stores it. That limits the drain after an outage,
and what a machine can serve. Entries, rows, digests and the answer to every signature are unchanged by all that follows.

## How it was measured

Separate runs on a shared machine differ by more than any of these changes gains. So **the followers of one network ran different builds
at once**, each under `perf record -g -e cpu-clock` for 4 s, and the samples were sorted by their stacks. They get the same entries under the same noise:
two followers of one build agree within about 0.1 µs on each part, but for merges, which come in bursts. Figures are µs of one node's CPU for a write, on a
busy Zen 5, unless a machine is named. "Singles" is 30,000 to 50,000 writes/s, and "batches" is 100,000 to 150,000 with 64 to a signature.

## Each change alone

| change | before | after | |
|---|---|---|---|
| CIRCL's field arithmetic in place of our own (edd5d6d) | sums 8.1 | 7.3 | An addition takes 104 ns against 116–123. It also removes our carry chains. |
| Tables of 16 and 13 bits, not 12 and 10 | sums and misses 9.9 | 8.8 | Fewer additions, but each miss is dearer. |
| Huge pages under the tables | misses 2.65; wide ones 3.3 | 1.4; 1.7 | In a virtual machine half of a miss is the page walk. |
| Kept of those two (7849495): 15 and 12 bits on huge pages, for keys that have earned them | checks 11.8 | 9.3 | With CIRCL, 4 to 8 s into a run, when only the busiest keys had them. |
| Writer keys get them as a node starts (9dc58e6) | | | See [the drain](#the-drain). |
| An append of 25 writes stays on one core (31bb113) | a follower's parsing, scheduler and stacks 8.9 | 6.7 | The estimate of a check's cost was twice too high. |
| One AES stream for all rows (703589c) | digest 3.35, collector 0.55 | 2.3, 0.15 | See below. |
| Radix sort, rows kept in sorted order, a flush's probes run by run (13d0bab) | write 1.35, flush 2.0 | 0.9, 1.25 | Batches. |
| A flush probes only for deletions that undo a change; slots are fetched before the lock (95843d0) | flush 1.65, write 1.2 | 0.8, 1.05 | Batches. |
| The same for young merges (bacbf49) | 1.2–1.8 | 0.8–1.3 | Batches. |
| Five small ones (417823f to 2277175): short fields, larger shares, fetching a prepared batch, the memtable's size, fewer heap samples | 20.7–21.0 in all | 20.1–20.3 | Batches. Measured only together. |
| The rules of bills run ahead (cabfe1e) | in order 1.9, ahead 1.1 | 1.25, 1.65 | The same CPU. See below. |
| The busiest member may have 8,192 uncommitted, not 1,536 (9cfe754) | 201,000, 212,000/s | 257,000/s | Zen 3, offered 270,000 in batches, 9 s. One run after. |
| The row cache is filled on several cores (8ad3be5) | | | Not measured alone. The trailer's 3 µs were one goroutine's, and it is now half busy at 240,000/s. |

**The AES stream.** [Earlier](state-digest.md) we left this, as 4% of a follower. With the rest cheaper it was 9% in batches, and two thirds of all garbage.
We found no well-kept library that takes a new key without allocating. So the key schedule is written into the standard library's own fields, after
reflection has shown that their names, types and offsets are the expected ones, and a trial has given the same bytes as a new stream. Otherwise every row gets
a new stream, as before, and a test says so. `GOEXPERIMENT=simd` takes the digest on from 2.3 to 1.4. It stays off, since Go may change that package.

**Drafts.** At saturation a fifth of the cores were idle, and the leader's ordered goroutine was busy 90 to 99% of the time. A bill's rules need no
position, so they now run where its row is fetched. On 32 Zen 3 threads at 240,000/s in batches, in three alternating runs of 9 s, that goroutine
went from 98, 91 and 92% to 80, 81 and 77%, and the p99 from 2,086, 80 and 119 ms to 80, 61 and 43.

## Not kept

| attempt | result |
|---|---|
| Another design for checks: affine additions in a tree, with an inversion for each level of a batch. An addend is then one cache line. | The arithmetic alone takes 131 ns an addition in batches of 32, and 123 in 256, against 104. One product less does not pay for six separate subtractions. |
| A true batch equation | Not built. To give the same answers it must take a root for each `R`, and show that `R` has no part of small order. The root alone is as dear as 25 additions. |
| `math/big` for the inversion | 2.6 against 3.4 µs, with garbage, for a whole group of checks. |
| A profile-guided build, from profiles of real nodes | 16.4–16.9 against 15.4–15.9 in batches. Worse, for the second time. |
| Huge pages under the whole heap | Nothing beyond the tables' gain, and the first touch of one takes 6 ms here. |
| Replaced rows stay in the cache's page until it is full (7a39823) | 1.19 against 1.21. The wait for the page only moves to the unlock. |
| Another design for the store: flush at 16 MB, about 85,000 entries, and not at 32,000 | −1.0 in batches, from fewer runs and merges. A crash would replay 2.6 times as much, so it lengthens an outage. |
| Digest helpers that stay while shares of 16 keep coming (11a8a55) | The same CPU. The leader's ordered goroutine spent 14–18% of its time on the digest, against 14–16%. |
| A second `go` after each helper's, so that a thief need not sleep before it takes the helper | 15–16% against 14–16%. |
| Lanes added by segmentio/asm | Not built. It could save 0.35, but leaves the upper halves of the vector registers dirty, and is slower than our words without AVX2. |
| Five or eight threads for each node, not 32 | 236,000 and 242,000/s against 212,000, in one run each and before the larger share. Not followed up. |

## The drain

These are from the [drain's](drain.md) single runs, on slow 8-core machines, and the builds differ by much besides this work. The leader's process took 39 to 44 µs a
write at first, and 34 to 40 with all but the last change. A profile then showed checks running on narrow tables, and 2.5 to 3.6% of each node going on wide ones that came too late.
They are now ready 0.5 s after a start, when the leader has just been chosen. The next build took 28 µs with 7 voters and 34 with 13, **for a goal of 25.**
Putting off the store's writes saved 6 µs in one run, and made the drain no shorter, as [before](backlog.md).

## For 60 s

Seven voters and their clients on 32 Zen 3 threads, at 9dc58e6, just after the roofline, one run each. No answer was wrong or missing.

| offered | best known | ratio | goal | p50, p99, ms | nodes' µs a write |
|---|---|---|---|---|---|
| 105,000 single writes/s | 217,000 | 0.48 | 0.6 | 1,588; 3,058 | 189 |
| 220,000/s, 64 to a signature | 932,000 | 0.24 | 0.4 | 29; 128 | 99 |

**Neither held a p99 under 100 ms,** so these ratios are upper limits for that machine, and lower rates were not run. The first run waited 174 CPU seconds for its busy host.

## The budget that is left

Seven voters on 32 Zen 3 threads, near saturation, at 8ad3be5, before the drafts and the last change to merges. The roofline's best known is from another such machine.

| µs a write | singles: leader | follower | batches: leader | follower | what bounds it |
|---|---|---|---|---|---|
| signatures | 8.5 | 8.4 | 0.3 | 0.2 | 37 to 47 additions of 7 products, and a miss for each. Only vector arithmetic would halve it. |
| digest | 2.2 | 2.2 | 2.3 | 2.2 | 2.1 rows: AES 0.8, SHA-256 0.4, adding lanes 0.5 |
| parsing, rules, entries, tree | 4.3 | 4.1 | 3.0 | 3.1 | flat; no function has 0.3 |
| reading rows | 1.5 | 1.3 | 1.5 | 1.3 | cache misses |
| storing rows, merging | 3.8 | 3.9 | 3.8 | 4.0 | 2.6 changes a write with the index rows, each sorted, copied and filtered again at each tier |
| the feeds' index | 1.2 | 1.0 | 1.0 | 1.0 | it reads and parses each entry twice more |
| log, scheduler, collector | 4.4 | 2.9 | 2.0 | 1.4 | rounds |
| sockets, intake, receipts | 11.0 | 1.6 | 2.6 | 0.3 | |
| all | 36.9 | 25.7 | 16.7 | 13.8 | |
| best known | 12.4 | 11.6 | 3.4 | 3.1 | |

In batches the largest part is the store, with reading: 5.3 µs, where the roofline assumes 300 cycles to sort and store a row, and no merges or feeds. Its last three
attempts were the young merges (kept, about 0.4), lazy removal (nothing) and larger flushes (1.0, refused). So it is not yet true that three attempts have gained less than the noise.
In singles it is the signatures, where the affine design, the other inversion and the profile-guided build each gained nothing that we could use.

This work made the source about 360 lines longer: 121 in the store, 97 for the AES stream and 62 for drafts.
