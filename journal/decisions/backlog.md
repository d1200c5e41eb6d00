# Draining a backlog within the 2 s bound

The fault suite broke the bound five times at `23570fe`, by up to 0.34 s: after blackouts in three regions, after six full disks,
and once, for no known reason, after the leader's region was cut off. We had put it down to the network's top rate, about
47,000 writes/s with 13 voters, and meant to cut CPU everywhere.

All figures are single runs on 8-core virtual machines (Zen 5) in three regions 80 ms apart, with BBR: 13 voters on ten machines,
25,000 writes/s with a signature each, and a blackout that leaves about 70,000 waiting. "Wait" is the suite's worst wait with a majority up.

## Wrong guess: the leader was short of CPU

A line of counters every 100 ms showed the leader using three cores of eight, while followers in other regions fell 30,000 to
70,000 entries behind. Three runs gave 2.27, 2.02 and 2.58 s.

`ss` on the leader, every 80 ms, showed why. The receiver's window stood at 84 to 88 KB for three round trips, since Linux enlarges
the buffer only after it has seen it filled. BBR takes three rounds without growth for a full pipe. It left its startup phase at
35 Mbit/s, and had reached 53 Mbit/s 0.7 s later. That is 30,000 to 40,000 entries a second, little over the steady load.

Every link between followers is idle until one of them leads, so every new leader met this. It is the likely cause of the
unexplained failure too. Replies to distant clients had the same trouble.

| option | |
|---|---|
| `SO_RCVBUF` | It turns the kernel's tuning off, and before Linux 6.18 is cut to 208 KiB by default, which would be far worse. Not tried. |
| Raise `SO_RCVLOWAT`, and lower it again (f18155e) | The buffer grows and tuning stays on. Followers kept up. Wait 1.91 s. **Kept.** |
| Several connections to each peer, or padding to warm them | Not tried, since the above was enough. |

## Then it was the leader's one ordered goroutine

It ran at 60,000 to 100,000 writes/s. A profile and an execution trace showed four costs that do not belong to a write:

| cost | cure |
|---|---|
| A fifth of its time went to encoding for 12 followers, much of it copying send buffers as they grew. | Chunks from a pool (4f7704c). |
| Signature tables were built on demand, while 0.54 CPU s went to checks without them. | They are built while the node waits for its peers (e1126e2). |
| Each root entry costs a certificate's checks and a pause for the state digest, every millisecond. | Root entries are spaced out under a backlog; see below. |
| 112 ms of 300 went to waiting for hashing goroutines that had not been scheduled. | The root entry takes such work back (6d7ae53). |

With the first three, one run drained 160,000/s and gave 1.20 s. Another gave 1.85 s, with a leader that shared its machine.

## When to space root entries out

1. **By the number in flight** (020ccd5). That is 4 ms on 80 ms links, and it cured the drain. But it also moved the steady
   p50 from 83.8 to 86.9 ms, for no gain.
2. **By the number in flight beyond what the distance explains** (55a280b). The steady wait came back. But a leader that is
   itself the bottleneck commits promptly, so this did nothing for the drain. With previews added, which took a quarter of the
   ordered goroutine, it fell to 65,000 to 80,000/s, and four blackouts gave a wait of 2.19 s.
3. **Also by how long requests have waited for admission** (81360e4): an eighth of that, up to 8 ms. Such requests get no previews.
   The same four blackouts drained at about 110,000/s, and the worst gave 1.73 s, with the leader far from the clients and on a
   shared machine that was 85 to 90% busy. **Kept.**

We considered a full input queue as the signal. One pause for the collector fills it, so it would have added 8 ms to the steady p99.

## "Busy" by age starved the end of a burst

A member was "busy" while the head of its line was 300 ms old. After an outage its whole line is old, so it was turned away
until the last request had been served. Its client had by then halved its window several times, and the last 15,000 writes
went at 45,000 to 60,000/s. A line is now busy only if it would also take 300 ms to serve at its recent pace. We did not
measure this change alone.

## What is left

The first answers come 0.6 to 0.8 s after the ports open: three round trips for the links, then pre-votes, votes and a commit.
Members take turns, so the busiest member's old writes wait behind the others' new ones; oldest first would save about 0.2 s,
but a node cannot know how long a client has held a write. A long enough outage at peak load still outlasts any drain.

So does too small a machine. With every node, the clients and the suite's proxies on 8 cores, a backlog drains at 15,000 to 100,000
writes/s, by how much else goes on: the host took 10 to 20% of the time, and wiped nodes check every old signature as they catch up. A
profile of such a run was flat, at about 400 µs a write in all: signatures 79, the state store 54, page faults 38. These runs broke the bound:

| run, all on 8 cores | waiting | wait |
|---|---|---|
| `mixed`, seed 3080, 7 voters, 10,000/s, on two commits | 32,000 to 50,000 | 3.29 and 2.85 s |
| `blackout`, seed 4, 7 voters, 15,000/s, beside other work | 32,000 | 2.15 s |
| `mixed`, seed 3030, 7 voters, 5,000/s, `--regions 80ms`; an earlier commit gave 1.71 s | 26,000 | 2.17 s |
| `mixed`, seed 3050, 13 voters, 2,000/s, `--regions 80ms`, while nine nodes replayed; other commits gave 1.74 and 1.47 s | 3,000 | 2.09 s |

The last check added outages of 5 to 9 s at 25,000/s on one 32-core machine, which left 130,000 to 230,000 writes waiting, and took 2.4 to 3.9 s.
A blackout with 13 voters on separate machines took 2.27 s, so the 1.73 s above was not the worst that it can do. [faults.md](../checks/faults.md) has them all.

The check was repeated after an unrelated fix, on other machines, and did far worse: 25 violations in 83 runs, and 4.16 s after a blackout with
13 voters. The commit before, run on the same soak machines, failed about as often. So the bound after an outage depends on the machine of the day,
and the gains above are not enough.

## A second attack

Every miss above is CPU or bytes for each write, times the backlog. So we asked what a drain does that commit does not need.
A profile of seed 5306 (13 voters on one machine, 219,000 waiting) gave 13 to 15 µs a write on each follower, 26 on the leader and 37 in the clients and
the suite. Followers were four fifths of the nodes' share.

| change | why | effect |
|---|---|---|
| The leader feeds a quorum and one more, for up to 2 s after a stall (`rush.go`) | Five of 12 followers are not needed. | On 20 cores, 200,000 writes took 1.9 s instead of 2.55 with 13 nodes, and 1.15 instead of 1.5 with 7. |
| The client signs while it waits | For the first 500 ms it was signing, on 40% of the machine, and read few replies. | Not measured alone. |
| The client's deadlines are a list, and its resends a heap | Each tick had looked at every waiting write. | 31% of its CPU in a drain. |
| The ordered goroutine takes no lock in admission | A trace showed it running 62% of the time. It blocked at that lock 516 times in 0.8 s, and each time queued for a thread behind the workers. | See below. |
| Replies leave out the hashes of the one before | Proofs were 500 of a reply's 650 bytes. | In steady traffic, 620 bytes a write on the wire instead of 840, and 1,140 instead of 1,630 with previews. |

Then 13 voters on 13 machines of 8 cores, 80 ms apart, were all killed for 6 s, four times a run, which left 167,000 to 190,000 waiting.
"Far" means that the clients' region came back 0.7 s late, so the leader was elsewhere. Each row is one run, and the leaders' hosts differed.

| code | TCP | leader | worst wait, s | blackouts over 2 s |
|---|---|---|---|---|
| 2eb7eca | BBR | far | 3.04 | 4 |
| signing ahead, no rush | BBR | far | 2.99 | 4 |
| with the rush; two runs | BBR | far | 2.45, 2.67 | 4, 4 |
| with quieter starts ([large-ledger.md](large-ledger.md)) | BBR | far | 2.10 | 3 |
| all of the above | BBR | far | 1.93 | 0 |
| the same; two runs | CUBIC | far | 2.39, 1.95 | 2, 0 |
| 2eb7eca | BBR | near once, far three times | 2.65 | 3 |
| all of the above | BBR | far once, near three times | 1.74 | 0 |
| the same without the rush | BBR | near | 1.66 | 0 |

So on separate machines with links of gigabits the rush gains little or nothing: there the leader's CPU is the limit, and few of its cycles go to followers.
An early pair of runs with a near leader and 120,000 waiting even gave 1.60 s with it, and 1.32 s at 2eb7eca. We kept it for shared machines, where it is the
largest gain, and for narrow uplinks, which we did not measure. It has two costs. Reads at the nodes that wait are late by up to 2 s, and if two of the fed voters
fail, commit waits until another has caught up.

Under CUBIC the last few hundred milliseconds are one connection, the busiest member's, whose slow start ended at 14 segments.

### Not built

- **Giving up on old writes in the SDK.** No promise forbids refusing writes in an outage, and that would bound any backlog. But the caller would send them again, so it would only hide the wait from the checker.
- **Joining waiting writes under one signature, whatever `MaxBatch` says.** The default already does so, which is why ordinary clients do not meet this. Overriding it would change the suite's workload and nobody's life.
- **Ending a rush when a follower is later than the rest.** On narrow links all are late, and it would end just where it helps.
- **Letting any backlog begin a rush.** A lasting flood would leave the other voters too far behind to stand in.
- **Batch verification.** By our estimate a check with tables is 450 multiplications, and a batch of 1,000 would still need 370 for each.

The limit stood. We put it at an outage of 6 to 8 s at 25,000/s, and the [independent check](../checks/faults.md) then broke the bound after one of 5 s, on a larger ledger.

## A third attack

The independent check had broken the bound by 11 ms, after a blackout of 5 s on a ledger of 7.5 million entries. Our own runs had all been on nearly
empty ledgers, and that was the gap. So these start from 5 to 6 million entries, on 8-core virtual machines 80 ms apart, with BBR. Each run kills all nodes three
times for 8 s, which leaves 223,000 to 242,000 writes waiting. The clients' region comes back a second late, so the leader is far. The same build varies by
half a second with the machine that leads, and some runs were being profiled, so only the larger steps mean much.

| 7 voters | worst wait of each blackout, s |
|---|---|
| c3e26a7 | 2.77, 2.70, 2.68; 2.06, 3.09, 2.71; 2.18, 2.15, 2.37 |
| the row cache's new pages mapped by `MADV_POPULATE_WRITE`, outside the lock | 2.98, 2.88, 3.38 |
| touched outside the lock instead (4ebc9f3) | 2.39, 2.34, 2.79 |
| the same, in small pages | 2.23, 2.21, 2.44 |
| small pages alone, and lines served by their length (1db0503) | 1.97, 2.01, 2.21 |
| and proofs that share their upper hashes (0dc52aa) | 1.81, 1.88, 2.19 |
| the same under CUBIC | 2.25, 1.86, 2.21; 2.10, 2.05, 2.30 |

| 13 voters | |
|---|---|
| all of the above | 2.33, 2.16, 2.63; 2.36, 2.87, 2.42; 2.30, 2.30, 2.73 |
| and the client verifies on several cores, with a wider window (f63d4de). **Kept.** | 2.13, 2.03, 2.17; 1.96, 2.01, 1.99; 2.15, 2.18, 2.16 |
| and the leader puts off storing rows (2b9b04b, removed) | 2.05, 2.27, 2.30 |
| instead, the leader takes 64 writes of one member at a time, and lets four times as many be unapplied (not kept) | 1.88, 2.11, 2.33; 1.85, 1.89, 2.03; 1.69, 2.21, 2.45 |

### The warm-up was not slow, but locked

We had meant to save the cache's filters, so as to need no warm-up. But while seven goroutines warmed it, the machine was 45% idle. The first touch of a huge page
took 3 to 6 ms, with a shard locked, and within half a millisecond every other goroutine had met that shard. So 350 faults ran one after another,
through the election and well into the drain, whose own reads waited at the same locks or went to Pebble.

- `MADV_POPULATE_WRITE` before taking the lock was worse than nothing, and left the machine idler still. We take it that it holds the lock of the address space, which the growing heap needs.
- A plain atomic add to each page worked: the warm-up ended before the election did.
- Then a ten-line test showed that touching 512 MiB takes 0.8 to 1.4 s in huge pages on these machines, and 0.2 s in small ones. Our guess is that the guest returns
  free huge blocks to its host, and keeps fragments. In `BenchmarkGrow`, small pages took 2.6 to 3.3 s against 3.7 to 3.8, and the slowest `Put` 0.6 ms against 5 to 6.

Small pages need neither the trick nor the layout that [large-ledger.md](large-ledger.md) had made for huge ones, so the fix removed code.

### Equal turns are the wrong fairness for a backlog

One member has a third of the traffic. With equal turns its old writes were served last, after the others' new ones, and then all came down one connection to
one goroutine. Meanwhile "busy" had turned 70,000 to 200,000 requests away, to be sent again. For 2 s after a stall, lines are now served in proportion to their length, and only size makes one busy.

| option | |
|---|---|
| Longest line first | All lines then end together, but the small members' last writes are old ones, and wait for all of the large member's new ones. Not built. |
| Earliest expiry first | It is exact when clients have signed ahead. But they do so only while they know of no leader, and a member chooses its own expiry. Not built. |
| Begin with the consensus layer's rush | It would miss clients that were cut off from a healthy leader, and needs a path through three packages. |
| Begin when the queue has taken nothing for 400 ms | The queue knows that by itself. It also fires after mere idleness, where it costs a quiet member nothing: its first 32 writes still go first. **Kept.** |

### Then the client

With 13 voters the leader had answered everything 0.8 s before the last receipt. One read loop verifies a receipt and runs its callback in 8 to 15 µs, and the busiest member had
75,000. Its window of 32 MiB also hid a third of them from the leader, which therefore gave its line too little. We changed both at once, so their shares are unknown.

### What is left

Taking 64 at a time raised the leader's pace from 224,000 to 243,000 writes/s (means of six), and the wait did not follow. The leader is no longer the only limit:
commit trails its log by 250 ms, of which 80 are distance. Links to the followers begin in slow start, and by our estimate Linux's default send buffer of 4 MB holds each
to about the leader's own pace, so they never make that up. Several connections to each follower, or clients that send to a candidate before it has won, are untried.

On four cores of one machine, beside other work, `mixed` gave these, in one run each.

| 7 voters | 107cad3 | 0dc52aa |
|---|---|---|
| seed 1801, 5,000/s | 2.52 s | 1.56 s |
| seed 3080, 10,000/s, which had only been run on eight cores | 3.48 s | **2.73 s** |

### The check failed again, on slower machines

At 261a0dd the [independent check](../checks/faults.md) got machines that were half as fast, and six of nine blackouts broke the bound. So we looked at what a slow machine does. With four cores,
6.5 million entries, a cold page cache and 25,000/s, the leader saved 10,000 writes/s while its warm-up ran, and the backlog *grew* across three blackouts, to a wait of 33 s.
Shorter of CPU than we had ever tested, it paid twice: for the warm-up, and for the cold reads that the warm-up had not yet spared it.

Our own timelines had also shown a tenth more receipts before the last old one than there were old writes. Every connection carries the same in its first round trips, so small members got a head
start, and service in proportion to what is left never takes that back. A line now ranks by the part of its writes that has been taken.

| 7 voters | worst wait of each blackout, s |
|---|---|
| **4 cores,** 12,000/s, about 87,000 waiting: 261a0dd | 2.72, 13.86, 5.11; 2.14, 2.42, 3.11 |
| the warm-up rests during a surge's backlog | 2.53, 2.88, 2.89 |
| and ranks by the part taken, runs of 64, and storing put off | 2.61, 2.21, 2.27; 2.36, 2.49, 2.66; 2.24, 2.47, 2.20 |
| **8 slow cores,** 25,000/s, about 156,000 waiting, one leader: ranks and runs | 2.21, 2.42, 2.55; 2.31, 2.24, 2.23 |
| and the warm-up rests (as 02367c4) | 2.31, 2.18, 2.18; 2.30, 2.09, 2.14 |

We kept all but putting off storing, which had shown no gain alone and touches more fresh memory: page faults took up to a third of the slow leader. Runs of 64 came back, since on a machine that is
short of CPU the leader is again the limit. The four cores were not tried again at 25,000/s. On one machine, the first 22 s of seed 5306 gave 1.94, 2.07 and, with a profiler, 2.16 s, against 2.24 and 2.43.

It was not enough: the next check, on slower machines still, broke the bound in eight blackouts of nine. Such a leader drains about 100,000 writes/s on a ledger of 7 million, and its profile is flat. Of its time,
signatures are 18%, cold reads 10, storing 10, the ordered goroutine 7, faults and the collector 8, and the network 8; 13 is idle. It needs a quarter more for an outage of 5 s, and three quarters more for one of 8 s.
The largest untried step is a cheaper warm-up, which would end before the election and so remove the cold reads: on these machines it needs well over 4 CPU seconds.

## A fourth attack

The same seven 8-core machines (Zen 5), 80 ms apart, on 7 million entries, with the page cache dropped at each kill. Three blackouts a run, 11 s apart, leave
Pebble's top level 15 to 31 layers deep. The same build moves by 0.4 s with the leader's host and the minute, so most steps below were judged by profiles and counters.

| worst wait of each blackout, s; the builds took turns | 2912533 | 2436f26 |
|---|---|---|
| 8 s, about 232,000 waiting | 2.44, 2.73, 3.31; 2.62, 2.92, 2.87; 2.62, 2.53, 3.15 | 2.39, 2.74, 2.35; 2.34, 1.95, 2.39; 1.98, 2.44, 2.70 |
| the same ten minutes later, the new build alone | | 2.46, 2.88, 2.70; 2.37, 2.47, 2.80; 2.56, 2.27, 2.62 |
| 6 s, about 178,000 waiting; just before the last change to admission | 1.68, 2.11, 2.05 | 1.64, 1.86, 1.91; 1.89, 1.93, 2.09 |

So it gains about 0.4 s on the larger backlog, and that is not enough.

### Cold reads: not a cheaper warm-up, but less need of one

We expected most cold reads to be for absent rows, and read the tables' own Bloom filters to answer those. The time in cold reads did not move. Counters showed why: only 12,000
reads were left, and each took about 100 µs. Alone in its iterator, a read opens a file in every layer, and half of the backlog was transfers of bills that did exist.

| option | the leader's time in cold reads, of 200 | |
|---|---|---|
| 2912533 | 25 | The warm-up also took 3 CPU s, and did not finish. |
| Filters alone | 25 to 30, or 50 with no warm-up | A false match in any of 25 layers still costs a whole read. |
| Save the cache's filter | | It would not have helped rows that exist, and needs a format that must agree with the store. Not built. |
| Keep iterators open | | By the profile it saves a third. Not built. |
| Hold the files open, and read the one that has the row | 4 after the warm-up, or 25 with none | Without the warm-up, page faults fell from 10% to 3% in one run. |
| and show only the youngest files at once, the rest after 3 s | 5 to 10 | **Kept.** Files that have been shown need no probe. |

That let us remove the warm-up's helpers and both of its ways of giving way. It also cured a miss that we had not aimed at: a follower killed under load on the large ledger is ready after
1.0 to 2.5 s, where it took 1.9 to 4.6. A store of over 2 GB gains only for its youngest rows, and now warms on one core; we did not measure one.

### The admission lock

An execution trace showed what no CPU profile had. In each 200 ms the connections' readers spent up to 1,360 ms in all waiting for the queue's lock, and the workers 520. A reader took it
for every write, and allocated under it. Readers now offer 64 at a time. Repeated writes each had a goroutine that blocked on a cold disk; they now share one for each core.
All members' repeats share that line, so on a slow disk one member's flood of them would delay another's.

The ordered goroutine ran three quarters of the time, and the workers stopped whenever it paused. With room for 64 inputs instead of 16, the log held 178,000 new entries after 1.2 s instead
of 160,000 (means of nine and six). Twice the workers gained nothing.

### Oldest first after all

Receipts by position showed 30,000 of 48,000 new writes passing old ones. Lines that end together serve old and new alike only if every member has the same mix of them, and an outage changes the mix.
We had rejected earliest expiry first because clients sign at different moments. Reckoning the expiry from the submission removes that, with no new field. Our first cap let a request pass
any that had come less than 1 s before it; a test showed that a flood could then hold a member back for the whole surge. Now a request that has waited 1 s is passed no more.

### Then the client, again

With all that, commit reached the last old write 0.3 to 0.5 s before its receipt. The sockets had nothing unsent. The one machine that runs all twelve members' clients and the recorder was 90% busy,
a quarter of it collecting garbage. A receipt's path is no longer copied, and is hashed only until it meets the last one. We left the suite's own collector settings and allocations alone.

### Tried and dropped, or not tried

| | |
|---|---|
| Every node puts off storing rows for 1.8 s after a stall (14ba6d9) | Storing is 11% of a shared machine, yet the first 22 s of seed 5306 took 2.67 and 2.24 s, against 1.80 and 1.98 without. We take it that the rows kept in memory cost more. Two earlier runs without gave 2.34 and, with a profiler, 2.94. |
| `GOGC` of 100, 200 and 400 on the nodes | Means of nine blackouts: 2.64, 2.57 and 2.37 s. But a larger heap has [cost steady p99](latency.md). Raising it only during a surge is untried. |
| A candidate tells clients that it leads | It would save a round trip, about 85 ms. A candidate whose disk has stalled could then draw every client, so it needs a rule of its own. Not built. |
| Signature checks in AVX-512 | They are a quarter of every node's drain. Go has no such arithmetic without assembly. Not built. |

Of 2.3 s, about 0.45 pass before there is a leader, 0.2 while its links speed up, 1.3 in the leader's work at 170,000 to 200,000 writes/s, and 0.3 in commit and delivery.

### The check was worse, and we had tuned on one case

The [independent check](../checks/faults.md) broke the bound after all nine blackouts, by up to 2.2 s, and four times on one machine. Its hosts were busier than the last one's. But every run above had 7 voters and a large ledger, where
cold reads matter most, and we had never run the old code on the other cases. These came afterwards, with the builds taking turns.

| worst wait, s | 2912533 | 0038c79 |
|---|---|---|
| 13 voters on separate machines, a new ledger, the leader near the clients, 8 s blackouts; means of twelve | 2.92 (2.44 to 3.69) | 3.16 (2.36 to 3.94) |
| the first 22 s of seed 5306 on one contended Zen 3, where the pause came within them | 5.56, 5.25, 6.34 | 5.30, 5.93, 5.14 |
| all of seed 5306 on one Zen 5, its first pause; one run each, 20 minutes apart | 2.00 | 3.13 |

So there it gains nothing, and may lose. To find a culprit we took changes back out, on the same 13 machines, for six blackouts each. With nothing taken out they gave 2.73 to 4.59 s. With the old admission, server and
queue of inputs they gave 2.79 to 4.24, and with only the repeats' pool and the longer queue taken out, 2.43 to 3.54. The hosts moved more than the builds did, so we changed nothing. Those two are the first suspects: a repeat that waits
800 ms for the pool makes the whole pipeline count as full. The third blackout of a run was the worst in most runs of both builds, and we do not know why.

## A fifth attack

Four attacks had read profiles summed over a drain, and found them flat. This time the leader printed its counters every 100 ms beside a profile cut the same way. While its heap was growing, from 150 to 760 MB,
it took 100,000 writes/s, and page faults were two fifths of its time. The moment that it stopped growing, the same leader took 300,000, though the end of a backlog is also cheaper. A first touch cost about 25 µs a page: these guests give
free memory back to their host after 2 s, so a long outage leaves none that is backed. And for the half second before, the node had been idle.

The runs below have 3 voters and a client on four 8-core machines, 80 ms apart, with the leader far from the client. Each has three blackouts of 8 s, which leave 220,000 to 240,000 writes waiting.
The builds of a set took turns, three times. Larger clusters were not to be had.

| set | build | worst wait, s: mean of nine (range) | |
|---|---|---|---|
| a new ledger | 03fe72d | 2.91 (2.18–3.39) | |
| | [faster checks](signatures.md#four-words-after-all), and the fixes for [amnesia](recovering-nodes.md) | 2.66 (2.06–3.14) | kept |
| | and the heap is touched while there is no leader | 2.28 (1.89–2.70) | kept |
| the same | all that, and a lighter client | 2.32 (1.84–2.73) | no gain shows; kept, since it only removes work |
| | and the leader puts off storing | 2.18 (1.91–2.81) | kept |
| | and 12 threads on the 8 cores | 2.22 (1.86–2.57) | |
| the same | as kept above, with repeats set aside | 2.20 (1.70–2.66) | |
| | and a burst of inputs is carried out every 8 ms | 2.25 (1.79–2.61) | kept for followers; see below |
| | and the page cache is left warm | 2.11 (1.83–2.29) | so cold reads cost about 0.1 s |
| 6.5 million entries | 03fe72d | 2.64 (2.03–2.94) | |
| | dfefa05 | 2.33 (2.05–2.68) | |
| | and the suite's recorder reuses its buffers | 2.27 (1.88–2.66) | too little to change a test for |
| the same; means of twelve | a request is passed over for up to 1 s, or 1.6 s | 2.35, 2.37 | 1 s stays |

- **A smaller heap instead** (`GOMEMLIMIT` of 350 MiB) traded the faults for 20 collections: 2.01, 3.01 and 3.08 s, against 2.57, 2.60 and 3.13.
- **Putting off storing had failed twice,** and works now. It keeps more rows in memory, and that memory had been the expensive part.
- **A heap that is always touched** would be simpler, but an idle node would take 600 MB. So the reserve goes by the rate before the outage and by its length. A review showed that our first version ignored the live heap and `GOMEMLIMIT`, and kept the collector running.
  A paused node gets no reserve. One that restarts far from a healthy leader touches it for nothing, and one that is cut off holds it.
- **Later blackouts of a run are worse,** we think, because the traffic then has more bills to transfer, and a transfer costs more than an issue. We did not isolate that.
- **Both of the last attack's suspects were real faults,** though neither fix shows above. A follower ran its whole queue before it synced, and acknowledged 60,000 entries at once. A slow repeat stopped everyone's writes.
  We have not shown that either caused the loss with 13 voters.

### A cliff at 2 s

On one machine, a drain that was a little late became very late. At 2 s the leader fed all twelve followers again, and began to say "busy". Both now wait for 4 s.

| worst wait, s; the builds took turns | 03fe72d | dfefa05 | and 4 s |
|---|---|---|---|
| 13 voters and the clients on 18 cores, a blackout of 8 s | 3.29, 3.88, 4.62 | 4.38, 3.25, 3.46 | 2.78, 3.08, 2.89 |
| the first 22 s of seed 5306 on 32 cores | 2.10, 2.32 | | 1.97, 1.84 |

The price is that reads at unfed followers can wait 4 s, and those followers can fall twice as far behind. When the others' wait beside a flood then rose, we blamed the longer surge. But with a surge of 2 s their median was 31, 38 and 50 ms, and with 4 s
it was 26, 33 and 34. On a quiet host, nine pairs gave 28 against 24 for 03fe72d. We do not know the cause; by the CPU for each write, the flood gets more saved than it did.

### What is left

On those machines an outage of 8 s at peak load still breaks the bound more often than not. Of 2.3 s, 0.5 pass before the first write reaches a leader, 1.4 in its work, and 0.2 to 0.45 in delivery. In the longest tails that we looked at,
the busiest member's connection delivered only 50,000 receipts a second, on a client machine that was 80% busy.

After `amnesia`, seed 77002 still had its first receipt 0.96 s late in the [independent check](../checks/faults.md), and its last 0.25 s were mostly refusals, which we take to be repeats that waited their turn. Both are untried leads, as is a candidate that calls the clients early.

### The check on separate machines showed no gain

Only its run with 7 voters could be had. Blackouts with 129,000, 123,000 and 156,000 writes waiting took 1.99, 2.85 and 3.14 s, where the last check had 2.05, 2.62 and 2.56. So the gains above, all from 3 voters and killed processes,
did not carry over. That is one run on other hosts, with the slowest of them running the clients, and it had no profile. It does not rule out a loss.

We guessed that the suite's own heap, after five minutes of load, made its collections long. One run of 300 s on four slow machines says no: they took 50 to 160 ms, and receipts trailed commit by about 0.2 s. Its five blackouts of 5 s, with
150,000 waiting, took 1.71, 2.03, 1.99, 2.21 and 1.81 s, and the leader was the limit, at about 120,000 writes/s. What that run lacked was 7 voters, a change of nodes and real power loss. The next attack should begin with the leader's counters in the check's own plan, on both builds.
