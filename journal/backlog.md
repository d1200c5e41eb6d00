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
A blackout with 13 voters on separate machines took 2.27 s, so the 1.73 s above was not the worst that it can do. docs/promises.md has them all.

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

- **Giving up on old writes in the SDK.** The brief allows refusing writes in an outage, and that would bound any backlog. But the caller would send them again, so it would only hide the wait from the checker.
- **Joining waiting writes under one signature, whatever `MaxBatch` says.** The default already does so, which is why ordinary clients do not meet this. Overriding it would change the suite's workload and nobody's life.
- **Ending a rush when a follower is later than the rest.** On narrow links all are late, and it would end just where it helps.
- **Letting any backlog begin a rush.** A lasting flood would leave the other voters too far behind to stand in.
- **Batch verification.** By our estimate a check with tables is 450 multiplications, and a batch of 1,000 would still need 370 for each.

The limit stands. We put it at an outage of 6 to 8 s at 25,000/s, and the [independent check](faults.md) then broke the bound after one of 5 s, on a larger ledger.
