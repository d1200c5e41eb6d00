# A billion entries

The largest ledger so far had 300 million entries. On a billion, no answer was wrong, no write was lost, and no node took over 2 GB. But three things missed their goals:

- **An audit fell to half its rate.** It waits for the store's merge into the base, which has one core. A later build held its rate until we stopped it at 772 million.
- **The backlog of a 10 s outage took 29 s to drain,** with three nodes on one saturated disk.
- **A joiner got 80 MB/s,** since its sources give way when their disk is slow.

The run also showed that a start would take 45 s in year ten, which is now 2.5 s.

## What was real

The ledger had 1,000,261,273 entries. Each was signed, passed through the rules and stored in packs, and the audit replayed them all. They were the standard mix in batches of 64, in which about three quarters of the bills get closed, and 15 million bills that were only issued.
**All documents were clear,** with random numbers. In a small run a sealed issue or transfer took 91 bytes more, so a sealed history would have been about 137 GB, and we had 50 GB of disk and 85 of memory. The entries' dates span 35 minutes, so no credit expired.

Three voters, the joiner and the load shared ten cores (Zen 5) of a virtual machine. Other work ran on its other 22 cores, and used the same disk.
The voters' logs, new packs and states were on that one disk, and they began with hard links to the same tables. Old packs, the joiner's whole folder and the audit's state were in memory (tmpfs).
The load was 25,000 single writes a second, on 1.5 to 4 million bills that nothing had touched since their issue. The nodes were still making the last quarter of their feeds' index.

Every figure is one run. The nodes were `fd98e110`. The audit was `0268b771`, with its merges unpaced. `scripts/large-ledger` has the steps:

```sh
tidewater up --clear --dir net --nodes 3 && tidewater down --dir net
tidewater generate --dir net --events 986000000 --bills 15000000 --link
BILLS=15000000 JOIN_SECONDS=420 scripts/large-ledger net results start peak leader outage join first audit
```

## The time beside the limit

| | measured | limit | how the limit is counted |
|---|---|---|---|
| generate | 2,120 s | 1,400 s | 14 µs of processor an entry, on ten cores. Builds and tests took some of those cores. |
| audit | 1,523 s | 1,150 s | The 10,360 s of processor that it took, on nine cores. |
| a write at the peak: typical; slowest 1% | 28; 144 ms | about 2 ms | The typical write of the rehearsal, at 2,000 a second and with no disk. A fresh ledger on this disk had 12 and 328 ms at the peak. |
| the longest wait around the leader's kill | 176 ms, and 1.6 s as it came back | | |
| ready after a kill: idle; under load | 0.9, 1.0, 2.5 s; 2.8, 3.0, 4.5, 13 s | 0.2 s | Reading 515 MB of filters and separators at 3 GB/s. |
| the last write of a 10 s outage, from the restart | 29 s | 1.5 s | 13 s of writes, at ten times the peak. |
| a joiner's snapshot of 24.3 GB | 303 s | 60 s | The 400 MB/s that [a small ledger gives](../decisions/join-at-link-speed.md). |
| the joiner votes, and the old node retires | 382 s | | |
| the first write's receipt, fetched | 0.06 s | | It verified. |

With three voters there is no tail of machines to show. The phases are in the sections below.

| on each node | |
|---|---|
| history | 46.5 GB in 3,816 packs |
| state | 25.4 GB in about 1,050 tables; 31.9 GB while the merges lagged behind the generator |
| filters and separators | 515 MB; 771 while the merges lagged |
| feeds' index | 2.3 bytes an entry |
| most memory | 1,570 MiB; the joiner 1,945 |
| descriptors | 2,113 to 2,222; the joiner 1,589 |

## Where the time goes

**At the peak the nodes wait for the disk.** The leader took 2.2 cores and each follower 1.4, and the ordered goroutine was busy for 28% of the time. Each node read 0.68 pages a write, so the three read 51,000 a second.
When we looked during the join, the disk was busy for 97% of the time, with about 65 requests in its queue. The leader's syncs waited among those, for 4.8 ms on average, and it was in a sync for three quarters of the time.

**So the drain has almost no reserve.** We killed all nodes, and started them 10 s later. That is milder than a power cut, since the kernel keeps what was not synced. A majority was ready after 3 s, of which replay took up to 1 s.
The backlog then shrank by only about 12,000 writes a second. New writes go first, and waited up to 6.6 s, and under 2 s from 8 s after the restart. The oldest waited 31.6 s in all, and ended 2 s after the load did.
The killed leader was slow to return for the same reason: it had opened after 3.2 s, and needed 10 s more to catch up. [A disk for each node](a-disk-each.md) has three times the reserve, but we could not try that at this size.

**The joiner waited for its sources' pacers.** In three samples of a source, 20 of its 21 streams slept there. A source counts rows by the time that they take to read, so each gave 27 MB/s.

| phase | ends after | |
|---|---|---|
| the snapshot, until we killed the joiner | 118 s | It kept 570 of the 1,338 ranges. |
| the rest of the snapshot | 303 s | Installing it took 0.7 s. |
| catching up, until it is confirmed | 356 s | 7.6 million entries, at 146,000 a second. |
| catching up, until it votes | 382 s | We had by then linked the old packs into its folder, and it checked them meanwhile. |

The others' p99 in the median second was 84 ms in the 20 s before, and 55 to 65 during the join. It had been 61 in the run at the peak, so the join's cost is below this machine's noise.
We did not wait for the joiner to be whole. `status` expected 34 minutes, and rightly told us to keep the retired node running.

**Two stalls are unexplained.** Writes waited 2.1 s once before the vote, and 3.8 s once during the snapshot. No node logged anything. We suspect the other users of the disk, but had no probe on it.
The wait of 1.6 s came as the killed leader started. Its reading of the filters or its `syncfs` may have held up the others' syncs on the shared disk.

## The audit

| up to, in millions | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| thousand entries a second | 927 | 902 | 945 | 799 | 828 | 861 | 569 | 504 | 446 | 422 |

The last fifth had 0.47 of the first one's rate, where the goal is 0.8. It took 6.6 GiB. The [larger cache](../decisions/growth.md#an-audit-that-slows) did its job, for the rate held until 600 million.
From there it ran in bursts: about 30 s on 8.5 cores, and then 10 to 15 s on one. Only a merge can run then, and writes wait once tier 2 has 32 runs.
Each merge from that tier rewrites the whole base on one core, and the base grows with the live bills. So the rate falls as one over the ledger's size. We inferred this from the pattern and the code, and took no profile inside a stall.

In a burst, at 780 million, the processor time went to: fetching rows 18%, merges 17, the rules 11, the store's writer 11, the digest 8, the ordered goroutine 7, reading packs 6, flushes 6, parsing 5 and signatures 2.
That is 9 µs an entry, so nine cores could just reach a million a second. The store's writer would then be the limit, since it was already busy for 89% of the time.

We had guessed that the merges' pace piles up runs, and took the pace away for this audit. That did not prevent the stalls, and we never timed it alone, so it has not been kept.
Since then [a rush rewrites the base half as often](../decisions/less-for-each-write.md), and we audited again with `3481080e`, on ten cores, until our time ran out at 772 million.
Its hundreds of millions went at 781, 785, 791, 817, 826, 797, 786 and 758 thousand a second, with no stall. The first audit had stalled eleven times by then, for 6 to 12 s.
Tests shared two of the cores for the first 200 million, which flatters the ratio. That merge still has one core, so we expect the stalls to return on a larger ledger. [They did, and it has more cores now](../decisions/an-audit-that-keeps-its-rate.md).

## The feeds' index

A node that has joined must make this index from the whole history, on one goroutine. With no load, and beside merges on its one core, that went at 460,000 entries a second.
At the peak, on the busy disk, it went at about 60,000, which is five hours for a billion. Feeds are right meanwhile, but read every entry. We have not changed this.

## The generator

On ten cores it made 480,000 entries a second, and its main goroutine was never idle. A fifth of that goroutine's time went to hashing and appending entries, which another goroutine now does.
An eighth went to a search that only requests without a serial need, and they now have one, as the SDK's do. Together these gave 670,000 a second over 20 million entries, in one run each. We did not time them apart.

The first try at a billion [failed at 78 million](../bugs/lab/generate-stops-after-five-minutes.md). The second averaged 472,000 a second, and only 375,000 near its end.

## Ten years of files

[A patch](a-billion-entries.patch) makes packs of 128 entries and tables of 512 rows. Ten million entries then gave real nodes 77,000 packs and 18,000 to 21,000 tables, on ext4.
A start [synced every file in turn](../bugs/disks/start-syncs-every-file.md).

| a start after a kill, beside the generator | seconds |
|---|---|
| before | 49, 40, 49 |
| 32 syncs at once | 12.2 |
| one `syncfs` in place of those | 7.8, 8.1, 7.0 |
| and once the node had noted its packs' fingerprints, as any has after 150 s | 3.8, 2.3, 2.0 |
| the same until it is ready, with the generator paused | 2.6, 3.3, 2.6, 2.4 |

The goal is 2 s, which [later changes](../decisions/a-start-with-ten-years-of-files.md) meet. What is left is the opening of each table and a `stat` of each pack, one store after the other. Real tables would add the time to read up to 1.5 GB of filters and separators.

**The manifest does not matter.** It had 1.3 MB, and a flush wrote it in 4 to 12 ms, off the way of a commit.

**`ledger/roots` did, but not by its bytes.** Each new pack copied and sorted a map of 154,000 hashes. That took 230 to 710 ms on busy cores, under the lock that also provides new log files. For 70 to 210 ms of that it held the hashes that receipts need.
The node now encodes the old segments only once, in the same format. The encoding took 228, 261 and 273 ms and 68 MB before, and 13, 12 and 11 ms and 4 MB after. The file is still written whole, which is 2.8 MB every 10 s at the peak.

## Our own mistakes

We began to copy the first node's folder while that node was still stopping, and had unlinked its archive. It called its last packs damaged, could save nothing, and opened whole from the copy.
The audit took six minutes longer than planned, so we ran each trial only once.
