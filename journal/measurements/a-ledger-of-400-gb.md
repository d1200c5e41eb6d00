# A node joins a ledger of 400 GB

## The question

Can a node join a ledger of 400 GB while twelve voters take 25,000 writes a second, be killed halfway, resume and be voted in, with no write waiting over 2 s? What do memory, disk, a restart,
an old receipt and an audit cost at that size? No one machine of ours holds 400 GB, and the largest ledger so far had 8 GB. So the bucket must span machines. The smallest cluster that answers this has
enough small machines of 32 GiB for the bucket, a machine for each of twelve voters and the joiner, one that makes the ledger and later audits it, and one for the load. The voters are added only once the history is made.

## Making the ledger

400 GB in 45 minutes is 150 MB a second. The plan was to let the generator's ledger upload and drop as a node's does. But that writes each byte three times, reads it back as often, and merges on one goroutine at 100 MB a second at best.
So with `--upload` the entries pass through `apply` as before, and each segment goes from memory to the bucket as the same pack. The ledger then goes on from the end as a joiner's does, and records the packs after checking one page of each.
The audit and the joiner are the first to read them whole.

- **The large records rewrite few keys,** 4,096 times each. The digest and the store see only the net change of a run of writes, so neither handles 400 GB. That also makes this ledger cheaper to audit than one with as many bytes in live rows.
- **The generator writes the feeds' index** from what the rules have noted. Otherwise all twelve voters would have begun by reading the whole bucket.
- **One bucket serves all,** by the setting `shared_for_tests`. We weighed letting a joiner take such a bucket's packs on the word of one page. That would have left out the very thing that the run is to measure, so the joiner reads everything.

## The rehearsal

Three voters on one crowded machine each had a bucket of their own on one SeaweedFS. A fourth would not have fitted the disk. 10.1 million entries made 7.9 GB of packs, three times over, in 86 s, and their audit passed in 35 s.
One bucket was deleted and made again. Its node filled it from the other two in 163 s, and had 1.2 to 1.6 GB on its disk meanwhile, with packs of 208 MB.

| change | why | what it gained by itself |
|---|---|---|
| Merges hurry while a bucket is filled. | Only four segments may wait on the disk. Packs of the usual size then never make the backlog that hurries a merge. | 436 MB in packs of 15 MB: 30.9 s, then 11.8, in one run each. |
| A reader of a remote pack asks for twice as much each time that it reads on, up to 1 MiB. | A request costs about as much as a megabyte. | 8 MB take at most 13 requests, in place of 34. |
| An idle node reads its history back in pieces of 2 MiB, and checks all of each. | It made two requests for each 256 KiB, and counted entries at their full size, so it fetched compressed bytes twice. | 8 MB take at most 13 requests, in place of 40. |

A bucket over https worked with SeaweedFS and `SSL_CERT_FILE`: uploads, drops, a receipt and an audit. Without that variable `status` named the unknown authority, and nothing was dropped.

## The run

**The machines.** SeaweedFS had 20 machines of 1 or 2 cores for its volumes, and one of 2 cores for its index. Each voter, the joiner, the generator and the load had 8 virtual cores, and ran its own S3 gateway.
The network was tunnels with a round trip of 2 ms, and one machine could fetch 542 MB a second. **The hosts were overloaded.** At most times about three voters lost a third to two thirds of their processor time, and which ones changed by the minute.
Each figure is one run, on build c957ecf1. The joiner and six voters later got the changes to reading that are listed below.

**The ledger** has 100.3 million entries in 402 GB, and took 26 minutes to make. It has 30 million bills for the load, 64 million other writes of trade, and 6.2 million records of 64,000 bytes. Its state is 4.8 GB.
A first attempt died after 200 GB, since we had let one of the server's disks fill up, and the generator gave up at the first failed upload. It now tries for two minutes.

**What was smaller than in the brief.** A real year has 400 GB in 2 billion entries, and 80 GB of state. Here 99% of the bytes are large records, so there are a twentieth of the entries, a sixteenth of the state, and 382 packs of 1 GB in place of 8,000 of 55 MB.
All nodes were in one region, and shared one bucket with no redundancy. The load ran for 10 minutes in all, so the joiner read most of the history from an idle network. The load began with 3 to 7.5 million of the bills.

### The join, at 25,000 single writes a second

The joiner was killed when it had 52% of its snapshot of 4.4 GB, and was started 5 s later. It kept 113 of 241 ranges, and was a voter 118 s after its first start. No write failed, and no answer was wrong.

| the waits of all clients, ms | seconds | p50 of the median second | p99 of the median second | p99 of the worst second | worst wait |
|---|---|---|---|---|---|
| before | 102 | 9.8 | 17.4 | 74 | 2,645 |
| from the joiner's start until it voted | 119 | 8.9 | 15.2 | 24 | 135 |
| then, while it read the history | 109 | 26.5 | 59.4 | 200 | 266 |

**The join itself met both targets, but neither row beside it is clean.** Before it, one voter's machine stood still for up to 10 s at a time. A few writes waited over 2 s as that voter came back, and we did not find out why.
After it the p99 more than tripled, and the leader's host was taking 16% of its time. We think that the hosts are the cause: a later run with no joiner at work had a p50 of 25 ms and a p99 of 50, and one in which the joiner did read had 17 and 44.
So this run does not show whether reading the history costs the others anything.

The joiner read the bucket at 47 MB a second under load, which is its pace, and at 140 to 470 when the network was idle. It was killed twice more, kept the packs that it had checked, and was whole after 35 minutes.
Its index of the feeds, which reads everything again on one goroutine, was then under a quarter done.

A second joiner took its snapshot from the idle network in 13.9 s, with the building of its store. That is 311 MB a second, or 57% of its link, so **the 80% are missed**. On one machine, 1 GB took 1.8 s from one source.
Under load the first got 67 MB a second, which is half of what its sources' pace allows.

### The other targets

| target | result |
|---|---|
| 2 GB of memory | Ten voters and the joiner peaked at 1,650 to 1,810 MB. **Two voters on starved machines reached 2.9 and 5.3 GB:** see below. |
| the set bytes on disk | With `keep_bytes` at 300 MB, two voters had at most 326 under load. The joiner had at most 3,043 of 3,000. The state's folder grew from 4.8 GB to 10 for a time, with snapshots pinned during a merge. |
| ready 2 s after a kill | 0.7, 0.8, 0.9 and 1.3 s under load, the leader included, and the old process took 0.2 to 0.3 s to go. No write waited over 0.51 s. A fifth voter, which had 30% of its processors and was behind already, was not ready in 30 s. Our script started a sixth too early, and it found its lock held. |
| an old receipt in two reads and 1 MB | Each of 200 took two reads, of 8 KB at the median and 519 KB at most. The scrub counts in the same metrics, so we asked three nodes for each, and took the least. |
| the audit | It passed in 30 minutes and 1.75 GB, on under two of 8 cores. That is 225 MB a second, beside the joiners' reading. It covers the 382 generated packs, and not what the load added. |

At the end one voter was retired under load. The others had begun to read their history back, with no rise of the p99 in the 19 s that were left. That would have taken hours, and was not awaited.

### Reads, lists, feeds and exports

These ran with no writes, while the joiner or the audit kept the bucket busy. A read of the bucket then took 20 to 80 ms.

| | |
|---|---|
| 25,000 linearizable reads a second | p50 19 ms; p99 144 over all voters, and 85 at one |
| a list of 100, and of 1,000, by the command | 65 to 85 ms, and 150 |
| the whole feed of a member with no entries | 1.2 s |
| a feed of all entries: from the disk, and from the bucket | 200,000 entries a second, and 3,500, which is 14 MB |
| a feed of one insurer: from the disk, and from the bucket | 16,000 of its entries a second, and 900 |
| an export from the bucket, for 20 s | 59 MB a second, so all would take two hours |

### What the run showed

| fault | fix | what it gained by itself |
|---|---|---|
| A starved follower's memory grew for seven minutes, in which it took no entry. Its links were replaced over and over, each new one brings the same window again, and its queue of appends was bounded only in number: 8,192 of 512 KiB are 4.3 GB. | The queue holds 64 MiB, and then the link waits. | **Not shown.** The cause is inferred from the logs and that sum. Two attempts to starve a node on one machine stayed under 600 MB with no fix, so only `TestAppendsThatWaitAreBoundedInBytes` tests it. |
| A start read a page of the bucket for each segment of the feeds' index, and dropped those for which that failed. One voter's bucket was slow then, and it began to read the history again. | Four segments are compared with their pack's root, which is on the disk. A segment that cannot be compared waits. | A start needs no such read. `TestAStartWhileTheBucketIsDownKeepsTheIndex` shows that; it was not run on the cluster. |
| The joiner began a second snapshot as soon as it had installed the first, and every voter pinned one. A leader whose old history is remote lacks what any joiner needs, and still said so on the new link. | After a new link the leader must fail twice more before it says so. | Only in the simulator: `TestANodeThatHasInstalledASnapshotIsNotSentForAnother`. |
| A bundle of large records was fetched again for each page that touched it. | Such a bundle is kept like any piece, and a piece goes on from the one before. | An export read 5.3 times its size, and now 1.1. It went from 22 MB a second to 59, and a feed of all entries from 1,200 a second to 3,500, but the audit had ended in between. |
| The joiner waited for four requests at a time. | Eight. | Nothing while the server's index was the limit: 205 MB a second both ways. Later it reached 470, but four were not tried then. |
| A joiner that filled its holes from its bucket warned every minute that no peer gave it anything. | The minute begins at the last progress. | |

**Left to do.** A feed from the bucket waits for one request at a time, and so does the feeds' index. A joiner could index each pack as it checks it, and so read the history once. A retirement has every voter read its whole bucket, where a majority would do.

## Afterwards, on one machine

Each figure is one run. The machine's other cores were overloaded, and shared the disk.

### The snapshot's rate

Three idle voters and a joiner with 8 threads ran in a network namespace whose loopback was limited by `tc tbf`, with no added delay. The snapshot had 423 MB, and the time includes the building of the store.

| link, MB a second | time | MB a second | share of the link |
|---|---|---|---|
| 125 | 3.59 s | 118 | 94% |
| 542, as in the cluster | 1.08 s | 391 | 72% |
| no limit to speak of | 1.04 s | 408 | |

So the target of 80% is met at 1 Gbit/s, and **missed** on the cluster's link. There the joiner's processors are the limit. Its process took 6.3 s of them, or 15 ns a byte, so 8 threads could do 540 MB a second at the very most.
An [earlier profile](an-old-ledger.md) put most of that in the hashing of rows. We changed nothing.

### The others' waits while a joiner reads the history

Three voters took 25,000 writes a second on 16 cores. An observer that had its snapshot was started, caught up, and fetched 6 million entries from its peers in 21 s.
The p99 of the median second was 18 ms meanwhile, and 11 before and after. No write waited over 139 ms. That is 1.7 times, so **the target of 1.5 is missed** in this run.
The joiner shared the voters' cores and disk, and had no bucket. A joiner on its own machine has still not been measured on quiet hosts.

### The starved voter was not reproduced

Five voters took 25,000 writes a second on 1.5 million bills. Two with a cache of 100 MB were starved together for 50 to 100 s, one with the bound of 64 MiB on waiting appends and one without.

| how they were starved | most memory in MB, sampled every 10 s: no bound | with it |
|---|---|---|
| one core at a low priority; stopped for 1.4 s, and run for 1 | 601 | 620 |
| the same, run for 0.25 s | 618 | 614 |
| all cores; stopped for 1.4 s, and run for 0.2 | 599 | 601 |
| a build whose ordered goroutine sleeps 0.5 ms for each entry; stopped for 1.4 s, and run for 0.6 | 548 | 717 |
| that build, stopped for 2.2 s, and run for 0.8 | 546 | 544 |

Frames took under 70 MB of each heap that we looked at. In the second run the links were replaced at every stop, and the queue still did not grow. In the last two the link to the leader came up only two or three times.
A window is 8 MiB, so 4 GB would need 500 new links, or fewer if the appends were prepared, which about doubles their size here.
**So the cause of the 5.3 GB is not known, and nothing shows that the bound removes it.** The cluster's nodes were also near their heap's limit and had a slow bucket, and these were not.
