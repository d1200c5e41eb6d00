# Stores in step, and what the leader still does in order

This follows [the budget of a write](budget-of-a-write.md) and [background work](background-and-the-tail.md). No format has changed.

**The problem.** With twelve voters on one machine, batches of 64 failed by their slowest writes while a fifth of the threads were idle. The leader's serial time was over its goals of 2.6 µs for a single write and 1.3 in a batch.
And writes that are signed alone took 0.80 of 0.3.0's CPU at the peak, for goals of 0.8 and 0.6.

## The tail at the top rate

We ran 190,000 writes/s for 50 s on 32 Zen 3 threads, and set each second's waits beside the machine's counters. The host was starved, so only the pattern counts.

**The p99 rose and fell every 6 s,** late in the run from under 100 ms to about 500, and the kernel's share of the threads from 8% to 16%. Six seconds are eight flushes of 0.75 s, which make one merge.
Each node draws its own number of entries between flushes. But in a rush the least gap between flushes decides, and that was the same everywhere, so all twelve merged at once.
The gap now follows the draw, from 0.75 to 1.25 s. A flush also skips tier 0 from 131,000 writes/s on, where it took 175,000. The most that a crash replays is still 260,000 entries.

The twelve nodes wrote 700 to 880 MB a second to their one disk, which is about 350 bytes a write for each, and read 250. With the folders in memory the p99 was 28 ms, in a run of 15 s whose host was quiet.
In the last 10 s of the long run a follower took 11.1 µs a write, against 11.0 in the earlier short runs. So the cost of a write hardly grows in the first minute.

## Serial time

`scripts/serial-time` takes it from a CPU profile, so it leaves out waits for a core, and measures 0.3.0 too. About half of it goes by the round, so it falls as the rate rises.
These figures are by `perf`, in µs a write, from one run each on the same Zen 3 machine, before any change. 0.3.0 took 6.2 there at 70,000 single writes/s, and 4.1 at 110,000 in batches.

| | 81,000 single writes/s | 190,000 in batches | what was done |
|---|---|---|---|
| judging, and making entries | 1.77 | 0.98 | nothing; see [sketches](sketches.md) |
| the tree that no helper took | 0.29 | 0.22 | It was finished after every step, and now only when a root is needed. That leaves 0.16 and 0.13 on Zen 5. |
| the digest that no helper took | 0.18 | 0.11 | nothing |
| checking the followers' signatures | 0.24 | 0.06 | Each link's goroutine checks the one that it brings. That leaves under 0.03. |
| verdicts for the leader's own clients | 0.38 | 0.06 | A request's id is noted as it arrives. Parsing it again and indexing it had been 0.30 and 0.04. |
| reading entries for each follower | 0.13 | 0.05 | Followers at one position share a read, which leaves 0.05 and 0.03 with five voters. |
| sending | 0.35 | 0.17 | nothing |
| two signatures, the commit and the rest | 0.85 | 0.26 | nothing |
| all | 4.19 | 1.91 | |

Those four changes move work to other goroutines, and save next to no CPU. Each one's figure is from its own part of a profile. Together with the stores' gap and the change to signatures below, they gave this on another such machine, in three alternating pairs.
We did not run them apart. The first pair's earlier build had a starved host, which makes rounds longer and so serial time shorter.

| | before | after |
|---|---|---|
| 180,000/s in batches for 20 s: p99, ms | 1,139; 54; 51 | 40; 39; 35 |
| serial µs | 1.88; 2.27; 2.53 | 2.04; 2.15; 2.20 |
| nodes' µs | 129; 115; 118 | 115; 118; 118 |
| 72,000 single writes/s for 8 s: p99, ms | 821; 202; 81 | 242; 125; 64 |
| serial µs | 4.90; 4.32; 5.00 | 4.33; 4.46; 4.02 |
| nodes' µs | 293; 291; 289 | 277; 286; 288 |

**So both goals for serial time are missed.** Judging alone is over the targets of 1.5 and 0.8 µs.
The next thing to try is a round that grows to 8 ms while over 64,000 entries come in a second. It is one case in `rootInterval`, and passed the simulator. In one pair of short runs on 16 Zen 5 threads, serial time went from 4.67 to 4.29 µs for single writes (five voters), and from 2.02 to 1.92 in batches (seven). The CPU fell by 6 and 7%. One pair is too little to go by, so it is not kept.

## The processors at the peak

A follower took 28 µs for a write that is signed alone, on 16 Zen 5 threads. That is signatures 8.7, rules, rows, hashes and the store 6.0, the two syncs 3.5, the scheduler 2.6, consensus 1.8, memory 1.6, packs 1.1, and 2.7 for the rest.
Of a signature, 4.5 µs are arithmetic and 1.6 the wait for its tables. **No attempt here moved the whole by more than its noise.**

| attempt | result |
|---|---|
| No branch on a digit's sign, when the terms are gathered as well as when they are added (kept) | Signatures took 9.56 to 9.62 µs against 9.72 to 9.93, on three followers each of one network. |
| The additions of two checks interleaved | 73 to 77 ns an addition against 78 to 83. That is 1% of a node, for a second copy of the formula. |
| Seven other orders of one addition's steps | 75.5 to 78.8 ns against 78.2. So the products' throughput is the limit, and not their latency. |
| A profile-guided build, for the third time, from profiles of that day's nodes | Followers of one network took 33.9 to 34.7 µs against 34.1 to 35.9 at the peak, and 9.7 to 10.3 against 9.8 to 10.4 in batches. Its first build takes three minutes of CPU. So there is still no `default.pgo`. |
| Tables of 17 and 14 bits | Not built. They would save 5 of 38 additions, for 190 MB that an old ledger does not have. |
