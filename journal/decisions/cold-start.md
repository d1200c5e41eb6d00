# The drain after a cold start

## The question for separate machines

Twelve voters of 8 cores, in three regions 80, 160 and 180 ms apart, take 25,000 writes/s, and all go down for 10 s. How long do the waiting writes take once a majority's ports are open, and why?
One machine lacks the cores to show that, so each voter and each region's generator had a virtual machine. Counters laid over the build were written every 50 ms.
An outage was SIGKILL and an emptied page cache, unless a row says otherwise. No answer was wrong or unknown in any run that reported its count.

## The limit

About 300,000 writes must pass: those of the outage, and those that come until it has drained.

| term | least, s | how it is counted |
|---|---|---|
| links and the election | 0.36 | TCP, TLS, half a greeting, pre-votes and votes are 4.5 round trips of 80 ms. That doubles if the first seven ports are not those of the two near regions. |
| the leader's work | 0.19 | The [roofline's](../measurements/where-the-time-goes.md) 4.3 µs a write, on 8 cores less 1.3 for the tunnel. Ours takes 12 to 15 µs, which makes 0.6 s. |
| the last commit | 0.08 | One round trip, or the way to the farthest region. |
| **in all** | **0.63** | The wire would need 0.9 s at a link's first limit of 150 Mbit/s, but that limit rises within 0.2 s. |

## Where the time goes

These are seconds from the seventh open port, when half, 90% and the last of the voters had got so far. Each column is one drain.

| | before | now, a quick drain | now, another |
|---|---|---|---|
| the port is open | 0, 0.16, 0.34 | 0, 2.26, 3.28 | 0, 0.94, 3.51 |
| a leader has won | 0.59 | 0.40 | 0.56 |
| the voter knows it | 0.63, 0.67, 0.67 | 0.46, 2.80, 3.86 | 0.61, 1.38, 4.18 |
| the leader has appended the backlog | 2.20 | 1.34 | 1.60 |
| the voter has committed it | 2.34, 2.44, 2.90 | 1.49, and over 4 | 1.76, and over 4 |
| **the last receipt** in A, B and C | **2.31, 2.29, 2.42** | **1.47, 1.45, 1.54** | **1.67, 1.82, 2.07** |
| the worst new write | 1.52 | 1.10 | 1.45 |
| the leader's cores in the drain: its code, the kernel for it, idle, stolen | 3.3, 1.5, not traced | 3.4, 1.1, 1.9, 0.6 | 2.8, 0.9, 3.0, 0.5 |
| a median follower's | 2.3, 1.2 | 1.9, 0.9, 3.2, 0.5 | 2.0, 0.9, 3.3, 0.8 |

The rest of the 8 cores is the tunnel. Idle time is the wait for the followers that a majority needs.
In the two later columns the last voters are three machines whose hosts took 3 to 4.5 of their 8 cores. They took seconds to replay their logs, and no client waited for them.

## What held the drain back

We had put the drain down to capacity, and had said that the links' ramp did not bind. **That was wrong.** A trace of admission showed that it held old writes back in every tenth of a second, while a third of the leader's cores were idle.

1. **The lane's room.** The leader took no more than the lane to a far region had room for, which is at most 1 MiB. Admission counts 256 bytes a write, so under 4,096 writes could be in preparation. In the first 0.2 s, before the links had told their width, it took 400,000 a second, and after that 200,000.
   The lane of a wide link now counts only once it is full.
2. **Compressed and plain bytes.** What may be on its way went by the link's limit, which counts compressed bytes, and rises only to 2.5 times what has passed. So the two held each other down. On a wide link it now also goes by what the follower has lately received. The first window there is 4 MiB, and was 1.
3. **The window for old writes** was one round trip's worth. But a burst takes the slowest needed follower longer than that to check, so the leader took 45,000 writes, and then 10,000, in turn. It is now 2.5 round trips. A quick leader also prepares more than 3,072 at once.
4. **An empty row cache.** Look-ups were a fifth of each node's work even with the files in memory, and a wait for the disk without. A start now reads the newest runs in order for 0.5 s, while it waits for its links. The reads in a drain fell from about one a write to under one in a hundred, where the half second was enough.
5. **Page faults.** A node took 5,000 to 12,000 in each tenth of a second. It now touches its heap while it waits.
6. **Small requests.** New writes came in 13,000 requests a second. For 2 s after an outage they now share one for up to 20 ms, which makes about 2,500.
7. **Age.** After 1 s the leader sent up to 78,000 old writes back, and then ran out of work while they came round. They may now wait 1.5 s.
8. **Refusals at a node that trails.** All those that we saw were races between endorsements, which an excerpt could not prove, so they went round until the node had caught up. Any two ways to pass a version of a bill on now prove a conflict.
9. **Housekeeping.** Merges of the store and of packs took 8% of a drain's work. They wait for 3 s after a start.

## Every run

Each figure is one drain: the last waiting write, refusals included, and in brackets the worst new one. Runs on the same machines are in the same table. The hosts' load changed from minute to minute, so a difference of 0.3 s between single runs means little.

The first machines were quiet, and the changes were switches. "All" was a warm page cache, a touched heap, shared requests, a link's first limit of 450 Mbit/s with a full first window, and fixed windows of 8,192 and 65,536 old writes.

| switches | s |
|---|---|
| none | 2.48 (1.28), 2.42 (1.52) |
| all | 1.82 (0.98), 2.33 (1.08); the second was 1.92 without refusals |
| all but the warm page cache | 1.88 (1.20) |
| all but the touched heap | 2.27 (1.32) |
| all but the shared requests | 2.17 (1.31) |
| all but the link's limit and first window | 2.31 (1.19); 1.96 without refusals |
| all but the windows of old writes | 2.10 (1.08) |
| all, with 16 MiB more room in place of the higher limit | 2.32 (1.25) |
| only that room and the first window | 2.65 (1.29) |

On the second machines the hosts took up to 2.5 of a generator's 4 cores, and later 1.3 to 2.9 cores of the leader's and 5.5 of another voter's.

| build | s |
|---|---|
| 1, 2 and 4 to 8, with the cache filled during the replay | 3.03 (1.65), 2.30 (1.48) |
| and fixed windows of 8,192 and 49,152 | 2.39 (1.98), 3.28 (3.18); without the starved generator's region, 1.63 and 1.28 |
| and huge pages for the heap, and the higher limit | 2.36 (2.04), 2.16 (1.66) |
| the first of these after a true power cut, in a rehearsal of the soak | 1.93 |
| the code before any change | 4.50 (2.77) |
| a window that follows the rate of commits, and the cache filled after the replay | 1.88 (1.04) |
| the same with huge pages | 2.87 (1.51), 2.61 (1.46) |
| the same without filling the cache | 2.65 (1.23), 2.51 (1.20) |

On the third machines the hosts took 3 to 4.8 cores of the worst voter's, and 1 to 2.8 of the worst generator's. The store had become a good deal cheaper meanwhile, in all rows. The last four took turns on one ledger, of 1 to 6 million entries.

| build | s |
|---|---|
| without any change of this page | 1.93 (1.14), 3.26 (2.17) |
| the window that follows the rate of commits | 2.29 (1.34), 2.61 (1.70) |
| the same without filling the cache | 1.80 (1.36), 2.37 (1.25) |
| the same without touching the heap | 1.74 (1.05) |
| a window of 2.5 round trips, with 8,192 in preparation: nearly what we kept | 2.62 (1.66), 2.07 (1.45), 1.54 (1.10) |
| with 3,072 in preparation | 2.51 (1.56), 3.24 (1.26) |
| that, without touching the heap | 2.34 (1.42), 2.14 (1.41), 2.17 (1.38) |
| that, without filling the cache either | 3.08 (1.52), 2.47 (1.41), 3.22 (1.56) |

So filling the cache gains about 0.7 s once the ledger has a few million entries, and nothing that we could see on a new one. The touched heap gained 0.3 s on quiet machines, and nothing on starved ones.
The changes 7 to 9 were not measured alone.

**The code that we kept** then met six true power cuts in a row, on a fourth set of machines, whose hosts took about a core from the worst voters. The ledger grew from 1.4 to 4 million entries.
The worst waits were 1.51, 1.30, 1.56, 1.55, 1.64 and 1.79 s, which is two to three times the limit. In region A they rose steadily, from 1.01 to 1.73 s.

On the same machines, a ledger of 25 million entries then met four outages. In the second and the fourth, the cache was filled for 0.9 s.

| outage | s | |
|---|---|---|
| 1 | 2.33 (1.16) | |
| 2 | **not drained after 10 s** (1.76) | The host took 3 to 4 of the leader's cores. It read 30,000 rows a second and saved 45,000 writes, with no window shut, and it kept the lead. |
| 3 | 2.26 (1.16) | Another leader drained 410,000 writes, since those of the second outage were still waiting. |
| 4 | 1.80 (1.12) | |

## What lost

- **A window that follows the rate of commits** ([the patch](cold-start-paced-window.patch)). Commits come in lumps, and the first only after 0.2 s, so it opened when a third of the drain was over.
- **Fixed larger windows.** With 8,192 in preparation, new writes in the simulator waited up to 3.7 s at a slow leader. With 40,960 uncommitted at any distance, they waited 2 s behind slow followers.
- **Filling the cache during the replay.** The ports then opened over a span of 0.9 s, and the election took up to 0.89 s.
- **A higher first limit for links,** and **huge pages for the heap,** gained nothing that we could see.
- **Sending the backlog before the election ends** was not built. The leader's own region has 80,000 writes at its queue within 0.1 s of the win, so the leader is never short of work. The backlog already travels 200 writes to a signature.

## What stands in the way

The drain keeps the bound where a majority and the generators have their cores. It does not where the hosts starve a generator, or a voter that the majority needs: such a voter took 100,000 entries a second. So `peak-backlog` stays open.
A leader that is starved keeps the lead while new writes are in time, however slowly the backlog drains. To judge it by the backlog too is the next step.
A ledger whose live rows are too many to read in half a second is helped less: at 25 million entries the bound broke in three drains of four. [A later change](drain-on-a-large-ledger.md) deals with that. Of the leader's 12 to 15 µs, the store's writes, the rules, the ordered goroutine and compression each take about an eighth.

## Earlier: larger requests whenever writes are slow

Eight earlier drains, counted from the start of the processes, took 2.85 to 3.58 s, and new writes 1.29 to 2.07 s.

In [this patch](cold-start.patch), once a client's oldest write has waited 300 ms, its new writes share a request for an eighth of that age, and at most 60 ms. With ten cores for four voters and their clients, that took a drain from 3.0, 2.6, 3.0 and 3.0 s to 2.4, 2.4, 3.0 and 3.0 s.
On the separate machines it gained nothing that three runs can show. We first kept it for machines that are short of processors.
But it also delays new writes by 60 ms wherever every answer is slow, with no backlog at all: `TestWaitsThatOthersCauseDoNotChokeAClient` then failed one run in ten. So we took it out.

## Did the wider windows slow the case of a policer?

On three busy cores `slow-after-policer` gave 4.5 to 5.3 s after these changes, and 3.1 and 4.0 s before, so we suspected the longer queue for old writes.
A quiet machine of 32 cores did not bear that out. In four alternating runs each, the build before them was late twice, at 3.4 s both times, and `763d0c72` twice, at 2.1 s both times. The figure for few cores stays unexplained.
