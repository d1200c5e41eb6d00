# The drain on a large ledger

**The backlog waited for random reads of the disk, at every voter.** A start now reads the live rows in order into the system's page cache.
On 70 million entries the last waiting write fell from 2.4–3.3 s to 1.7–2.1 s, and on quieter machines from 1.7–2.1 s to 1.5–2.0. So the bound of 2 s now mostly holds, with little margin. It still breaks under a starved leader, or with millions of live bills.

## The question for separate machines

After a power cut at twelve voters, [the soak](../checks/soak-of-0.6.0.md) drained in up to 4.9 s on 13 to 43 million entries, with the leader's cores half idle. What does the leader wait for?
One machine cannot say, since twelve voters would share one disk and one page cache, and have too few cores. The smallest cluster that answers it has twelve voters of 8 cores and a generator in each of three regions.

The regions and the load were the soak's: 80, 160 and 180 ms, and 25,000 writes/s on 900,000 live bills. `tidewater generate` made the first 40 million entries. Each outage was a true power cut of 10.0 to 10.4 s, unless marked.
Builds took turns under one load. Every 0.1 s each machine noted its cores, its disk and the node's metrics. Times count from when the seventh node had opened its stores. No answer was wrong or unknown in any run.

**The first machines were more starved than the soak's.** In most drains the hosts took over a core from three to six voters, and 3 to 5 cores from the worst. None was replaced. A difference of 0.3 s between single drains means little.

## The trace

Three cuts of the old code took 4.21, 5.04 and 3.33 s, with outages of 10.6 to 11.0 s.

- In each burst the leader and the followers all read 70,000 to 90,000 blocks a second, which is what their disks give. The ordered goroutine was busy for half of the time, and two to four cores were idle.
- The [filling of the row cache](cold-start.md) had read 250 MB in its half second, for 2.7 s of processor time. It went through the keys in order, history and references too. So on a large store it ended with a part of the keys, and the writes took 0.3 to 0.9 reads each.
- A store of over 1 GiB is read past the page cache, so no read helped another.
- The followers that a majority needed were often slower still. The leader's window then shut, which is why it looked idle.

Our guesses were wrong. The leader reads a batch's rows together, as followers do. Merges wait for 3 s, so they only met a drain that was already late. The relays that were dropped were starved voters, or fed such voters.

## The limit

| the twelve disks, measured alone | slowest | fastest | the 270,000 rows of a backlog |
|---|---|---|---|
| 4 KiB at random, with 256 reads at once | 36,000 a second | 119,000 | 2.3 to 7.5 s |
| 256 KiB at a time, past the page cache | 1.2 GB/s | 3.6 | |
| 512 MiB into the page cache | 0.59 s | 0.17 | 0.2 to 0.6 s, if they lie in that much |

So no order of random reads can keep the bound, however early or deep. The rows must come in order, and a node has 0.5 to 0.9 s for that while it waits for links and a leader.
To fill the page cache takes about 0.8 s of processor time for each GB, and to fill the row cache took 11.

## The changes

1. **Preloading.** The store reads those pages of its live runs that hold documents, the newest runs first, up to `cache_bytes` and for at most 3 s. It looks at no row. Look-ups then read those tables through the page cache, until they are merged. The memory is the system's, which can take it back.
2. **A better filling of the row cache.** It skips history and references, and reads through the page cache. It ends at the first write, and no longer after half a second.
3. **The feeds' index waits for 3 s** before it reads the entries from before the start. That was 4.4% of the leader's time in a drain.

Each figure is the last waiting write of one drain, in the worst region. The ledger grew from 42 to 68 million entries over these rows, and the rows did not all take turns.

| build | s | the leader's best rate |
|---|---|---|
| the old code | 4.21, 5.04, 3.33 | |
| 1 alone, with no filling of the row cache | 1.89 after an outage of 9.4 s, 2.35, 2.13, 2.14, 2.18 | 280,000 to 460,000 a second, with its cores full |
| 1 and 3 | 2.63, 2.20 | |
| 1, 2 and 3 | 2.26, 1.73, 1.70, 2.24, 2.19; the leader lost 0.9 to 1.7 cores in the three late ones | 570,000, and then its window shuts |

So nearly all the gain is the first change's. We landed that alone at first, and deleted the filling. But a profile then showed look-ups at 28% of the leader's time, or 5 µs each, half of it the system call. With the filling, 65 to 99% of them hit the row cache.
That saves about 0.3 s after the election, and seems to cost the election 0.1 s. The third change is too small to show in a drain.

## Old against new

The builds took turns, on the same machines. In brackets is the worst new write.

| ledger | old, s | new, s |
|---|---|---|
| 2 to 5 million entries | 1.64 (0.78), 1.64 (0.90), 1.76 (0.90) | 1.48 (0.71), 1.61 (0.74), 1.64 (0.87) |
| 70 to 76 million | **3.26** (0.91), **2.43** (0.87), **2.77** (0.80), **2.63** (1.00), **3.23** (1.90) | **2.07** (0.77), 1.92 (1.05), 1.93 (0.74), 1.79 (0.66), 1.71 (0.89) |
| 41 to 44 million, with updates even over 5.7 million cold bills | **6.47** (1.91), **7.59** (1.72), **5.33** (1.47) | 1.98 (0.99), **3.22** (1.21), **2.40** (1.03) |
| 43 to 47 million, on a second and quieter set of machines | 1.96 (0.92), 1.69 (0.88), 1.91 (0.86), **2.06** (0.97) | 1.96 (1.31), 1.63 (0.98), 1.46 (0.71), 1.84 (0.77) |

The second set was to show whether the gain holds on other machines. It was only 0.2 s there, since the old code was nearly in time too. In the new 1.96 s the host took 2.6 of the 4 cores of B's generator, and the other regions were done in 1.48.
That set ran a later build, which also opens its tables sooner. On the first set, that build drained once in 1.98 s, after an outage of 9.4 s.
In the drain of 3.22 s the host took two of the leader's cores, and a fifth of the look-ups fell outside what had been preloaded.
A typical new drain has 0.7 s until a leader stands, 0.9 s for it to append the backlog, and 0.2 s for the last commit. [The limits](cold-start.md#the-limit) are 0.36, 0.19 and 0.08 s. The election needs region C whenever two voters of A and B open late.

## What lost

- **Preloading during the replay** gave 2.19 (after 10.6 s), 2.38 and 2.16 s, and 8.83 under a starved leader. With the old filling it gave 2.91 s, under a leader whose syncs took 30 ms. The ports opened no sooner.
- **Preloading only 300 MB, with no large tables for signatures,** gave 1.94, 2.24, 2.03 and 2.05 s, and 2.05 and 2.18 with the filling. That is no clear gain, and it would fail with more live bills.
- **Memory of our own in place of the page cache** took twice as long to fill, and four times the processor time.
- **Twice the window for old writes** gave 1.74, 2.35 and 2.02 s. With twice the room on the links too, and 200 ms more patience, it gave 1.85, 1.67 and 7.64 s. Under a sound leader that may gain 0.1 s. But the last of those had a starved leader, and new writes then waited 6.3 s, against 2.2 s in the other such drain.

## What is left

- **A starved leader.** Twice in about 60 drains, a voter whose host took half of its cores won the election, by its name or the length of its log. It saved 70,000 writes a second, and kept the lead. Those drains took 8.8 and 7.6 s.
- **Live rows beyond `cache_bytes`,** or beyond what the disk reads in a second, still cost a random read each. We did not run a ledger of 100 million entries again.
- **A slow disk.** All of these read over 1 GB a second in order. On one that is limited to a tenth of that, the preloading shares the disk with the drain for 3 s. That was not measured.

## The spikes near the top rate

They have another cause. We ran 330,000 writes/s in batches for 60 s, in one region, once. The p99 of a median second was 80 to 110 ms. The leader read at most 5,000 blocks a second, no sync of its own took over 4 ms, and it had about three cores idle.
But three to five followers, whose hosts took up to 5 cores, were over 100,000 entries behind all the time. **Every second with a p99 of over 200 ms came while five were behind,** so that a commit needed each of the other six. In the worst spike, of 1 to 3 s, the host took 5 cores from one more.
Three of the five were so far behind that they fetched a snapshot, began again with a cold cache, fell behind, and fetched the next. One of those had most of its cores by then. That does no harm at the peak rate, but at this rate it keeps the margin used up.
