# Putting the new store behind the state

The store itself is in [state-store.md](state-store.md). This is what lies around it: the cache, the order of reads, the migration and snapshots.
Unless a line says otherwise, figures are from 32 shared cores with a load average of 50 to 170, and a disk that others were filling. Counts and
bytes hold; waits only compare within one table.

## The cache lost its filters

With Pebble a look-up for an absent key cost as much as any other, so the row cache kept Bloom filters of what it had let go, needed a warm-up to be shown
every row, and needed Pebble's files held open until then. The store's own filters answer that, so all three went. A plain cache stays, because a large store
reads past the page cache, and a bill in use would otherwise wait for the disk at every write.

`cache_bytes` now covers filters and rows together. A fixed split would either waste 900 MB on a young ledger or pass 2 GB on an old one. So the cache halves
one shard after another as the filters grow, and never grows back until a restart.

## Wrong guess: reading a batch's rows together is enough

On 40 million entries the first build held 25,000 writes/s, but with a p50 of 23 to 79 ms beside 5 on a fresh ledger, while a bare read took 0.24 ms
(p99 4). A follower prepared appends on its link's goroutine, one after another. Each waited for its slowest read, and they come about once a millisecond, so the
waits added up to a queue. Now, while loads are slow, up to 16 appends are prepared at once and then taken in order, and a leader's worker takes up to
256 waiting writes in place of 16. A warm node does neither, since each hand-over costs a wake-up. The two changes were measured only together, in alternating runs of 8 s:

| | p50, ms | p99, ms |
|---|---|---|
| one append after another | 211, 836, 1,124 | 494, 1,050, 1,466 |
| side by side | 53, 67, 67 | 528, 752, 403 |

The machine was badly overloaded in those runs, and each began with a restart, so the p99 says little.

On a quiet machine of 32 cores: three nodes, 30,000 writes/s in batches of 64 for 8 s, three alternating runs. The old ledger has 2.5 million bills, as many events and 64 MiB of
`cache_bytes`; both stores then read through the page cache. The Pebble column is f0066b6, and the other also has ten minutes of other work on the write path.

| | Pebble | new store |
|---|---|---|
| fresh: p99, ms | 13, 9.3, 21 | 6.7, 8.2, 10 |
| old: p99, ms | 48, 30, 51 | 8.7, 13, 9.4 |
| fresh: CPU seconds a million, 3 nodes | 89–95 | 74–89 |
| old: the same | 256–305 | 99–120 |

A node killed at 25,000 writes/s on 40 million entries was confirmed after 3.0, 6.2 and 1.1 s on the overloaded machine; the target is 2. Most of it was the replay of 11,000 to 71,000
entries at 24 to 37 µs each. That was not repeated on a quiet one.

## The migration is an import

Options were to replay the ledger (hours, and impossible with holes), to read Pebble's files in place for ever, or to copy. A copy is a snapshot import whose
source is local, so it shares the importer's parts, its resuming and its check of the digest. The rename of the finished store into its place is the one commit point.
2.7 million rows and 2.2 million index rows took 7.8 to 9.7 CPU seconds, and 3.1 s for each of three nodes at once.

A released disk is trusted by the times of its ledger's files, until the node's own counter has advanced. Minutes of migration after the ledger had been opened
would have made a kill in that time cost the node its stamp. So the state opens first, and touches nothing outside its folder. Three real nodes of 0.1.0 on 4 million entries, one of which had joined from a
snapshot, were killed under that release and again during the migration. All came back trusted.

The node that makes the new majority migrates inside the upgrade's pause. Migrating a checkpoint beside the running old node avoids that, and [has since been built](../measurements/a-disk-each.md#a-migration-outside-the-pause).

## Snapshots that resume

The joiner keeps the offer beside its parts, and verifies it again after a restart. The test of freshness applies only to a new offer. Index rows are noted
for each range in a file with checksums, since they can be written only once all ranges are there. A joiner killed 3 s into 2.5 GB kept 29 of 138 ranges.

That join then ran at about 160 MB/s for the state and 113 MB/s for the history, from one source, far below the 500 wanted. The machine was overloaded, so the figure is a floor.
History had two streams for each source; a lone source now gets eight. That change has not been measured alone.

`BenchmarkJoin` on a quiet machine, with 3 million entries (360 MB) and seven sources, three runs: an idle join was whole in 3.0, 1.8 and 1.9 s, which is 120 to 200 MB/s with the start and
the reopening counted. At 25,000 writes/s the others' p99 rose 1.9, 1.2 and 1.3 times in the median second, and 4.9, 1.2 and 1.3 times in the worst. The first run also waited five
to ten times as long for its host's cores. A node killed under that load was confirmed in 0.3 to 0.7 s.

## Near sources, and narrow links

A node that mends keeps no links, so it cannot ask the mesh for distances. It times its dials instead. Leaving far sources out would stall a join whose near sources
lack a range, so they stand by, and take over when no near one is at work.

On a narrow link the source paces each connection by the kernel's round trips. Throttling at the receiver was rejected without a trial: its buffers hold megabytes,
so it acts seconds late. Eight connections over real packets with Reno and a queue of 50 ms, beside a bare echo, one run of 5 s each:

| link | unpaced: Mbit/s; echo p50, p99 | paced |
|---|---|---|
| 80 ms, 100 Mbit/s | 96; 113, 131 | 83; 83, 105 |
| 80 ms, 20 Mbit/s | 19; 115, 131 | 15; 84, 114 |
| 160 ms with 20 of jitter, 100 Mbit/s | 72; 180, 223 | 87; 182, 198 |

A link whose queue is shorter than the allowance shows loss and no delay, and there bulk transfer competes as plain TCP.

## A member's feed

Index rows in the state would give exact positions, but would add a row or two to every write, and a joiner or a migrated node would have to replay the history to get them. One bit for each member and
block of 256 entries costs nothing on the write path, takes 1 MB a member for 2 billion entries, and may be lost at any time. On 4.2 million entries a member with no entries
took 0.06 s in place of 3.6. The gain ends where a member has more than one entry in 256: its feed then reads every block, at most 256 entries for each of its own.
Exact lists have since replaced the bits: see [an-old-ledger.md](../measurements/an-old-ledger.md).

## An audit that resumes

Keeping the state inside the export was rejected, since an export may come from the party that is audited. The auditor names a folder. The checkpoint is written there
*before* the replay, and entries are compared with its hash tiles before they are applied. So a state left by a crash at any point is a prefix of that checkpoint, and
the next export need only hold it. If the hash tiles are damaged, nothing vouches for the entries, and the checkpoint is removed first. On 4.2 million entries a first audit
took 12.8 s, and the next, with 17,500 new ones, 0.43 s.
