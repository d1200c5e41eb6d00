# An audit from packs

## The problem

A year has 2 to 4 billion entries. An export of those is 15 to 30 million small files, and must be made through a node before the audit can begin. Members' buckets hold the same entries already.

## The design

**Packs stand in for an export's tiles, and the replay is the same code.** A second replay would have had to repeat every check of lineage, recovery and anchors.

**Packs have no anchor file, so the audit makes one.** The certificate is the last waypoint. The lineage could have been collected during the replay, but then nothing would be certified until the end, and an audit
that resumes must never have taken an entry of a fork. Demanding an anchor from the user would fail just when only a bucket is left. Each waypoint names its node set, so a search by halves finds each handover entry in about 30 steps.

**Each page is proved before its entries are used.** A page gives the root at its pack's end, and one consistency proof for each pack leads from there to the certificate. That reads a few pages of later packs. Going from the newest pack to the oldest, as a node does at its start, would
have read all 77,000 packs before an audit of one day.

**A snapshot in the bucket carries no proof.** Its reader has the root entry from the history already. So it is only rows and a list of ranges, and the same objects serve an auditor and a node whose state is lost past a loss.

**Snapshots at intervals are off by default.** A state grows by 80 GB a year, so one snapshot each quarter would be 16 TB in ten years, beside 4.4 TB of history. One bucket with snapshots is enough for all auditors.
The snapshot after an accepted loss is always stored, since it may be the last copy of the rows. The plan stored it when a loss is proposed. Any one member can propose, and could so have made every other upload its state at will.

## Speed

The target was a million entries a second on 16 cores, in 2 GB. The ledgers came from `generate`, with 64 writes to a signature, and half of the writes issue a bill.

| | entries a second, start included | CPU for an entry | most memory |
|---|---|---|---|
| 12 million entries from SeaweedFS, 14 cores of a busy machine, one run | 880,000 | 6.9 µs | 1.7 GB |
| 5 million from a folder, 16 cores of a quiet machine, six runs | 650,000 to 830,000; 800,000 at the median | 8 µs | |

So it is missed by a fifth, and only six cores are busy. Reading, decoding and proving the packs take 8% of the CPU, and the ordered goroutine waited for prepared entries for 0.6 s of 13.5. It waited 2.4 s for the one goroutine that writes rows to the store, and
worked for the rest. Both are the node's own serial sections, so the audit gains whatever they do. The way past them is to audit several periods at once, each from its own snapshot, which `--since` and `--until` allow by hand.

**The target was met later, with no change to the audit.** 20 million entries, of which 30% issue a bill outside the mix, came from SeaweedFS on 16 quiet cores, one run each. They took 21.6 s, and then 17.4 s once the store's writer had become cheaper.
That is 1.14 million a second, in 1.7 GB. The writer and the ordered goroutine are then both over 90% busy. Half of the writer's time goes to the row cache, and a quarter of the other's to the tree, whose lower hashes the pages' check has computed once already.

A ledger of lone writes has a signature for each entry, and checking those bounds it instead. That was not measured.
