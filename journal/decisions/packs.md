# Packs: archive files that never change

## The problem

The archive kept each 262,144 entries in two files, `P.entries` and `P.index`, and changed both in place. A name meant "whatever this node has of
that range by now", so two files with one name could each be the last copy of something. Thirty-three bugs came from that. Each fix added a special case: a stand-in for a
missing file, remnants that kept a second copy beside it, a note that kept the remnants, a search for stray records, and rules for where the next record may go.
Three ways to lose saved writes were still open, and none could be closed while a copy could land on a name that the node writes to:
`old-copy-over-archive-file`, `write-during-copy-of-archive-file` and `stand-in-of-older-release`. The state's store, whose files never change, had no such bugs.

## The design

A pack is named by its range and the hash of its bytes, so a sound copy can only replace itself. Two rules replace the special cases. Nothing is written to a
named pack. A file is removed only when other packs, read back, hold all that its name says it may hold. The holes follow from the files.
[storage.md](../../docs/storage.md#packs) describes the result. These were the choices.

**The index is in pages, and each page carries its own proof.** One index for a full pack would be about 400 KB. That meets the limit of two reads and 1 MB, but every random
receipt would then hash 8,191 nodes. A small top index with pages under it needs three reads. A page of 128 bundles that also holds the tree's edge before it and the subtrees after it is 7 KB,
lies at an offset that follows from the name and the size, and proves its entries alone. Any page also serves to check the pack at a start, and auditors can share out the pages.

**A heavy bundle is in four parts.** Thirty-two records of 64 KB are 2 MB, which breaks the limit for a receipt. Bundles of 8 entries everywhere would cost 6 bytes of index for each entry, and compress badly.
So a row has four lengths, and only a bundle over 512 KiB uses them. Each part has a codec byte. No codec but the plain one is built.

**A pack is trusted because it fits the tree, and not because of a label or a list.** The ledger's id in a header would not tell a fork or an uncommitted tail from the truth. A manifest
would be one more file that can be old. Instead the base's edge proves the newest pack, that pack's edge proves the one before, and so on. With 7,648 packs, a year's worth, that takes 0.5 s and
8 MB. Those packs were small and in memory, so a cold disk adds one read for each.

**The hashes of whole packs are stored twice.** The plan had each pack hold only the edge at its first position. But the proofs of a pack need the hashes to its right, so the loss of one pack on every node would have
made its left neighbours unprovable. The old index file had hidden that, since it usually outlived its entries. Repeating the previous pack's root in each pack covers the loss of one pack, but not of three. So the base keeps the
hashes of holes and short packs, and the file `roots` those of full ones. `roots` changes once for each segment, and is checked against the tree when it is read.

**A damaged pack goes on serving.** Dropping it whole would turn one flipped bit into a hole of 262,144 entries. It keeps a list of its bad bundles, a short pack fills those, and a merge then replaces both.

**One way in for all that is not a sound pack.** A pack with no index, a draft that a crash has left, the uncommitted tail before a snapshot, and an old file with no usable index are all scanned for records. What
the tree proves is copied into new packs. That replaces remnants, strays and the rebuilding of indexes. The price is that a damaged index is now a hole until the copy is made: 0.3 s for a full pack of 18 MB.

**The migration serves the old files where they are.** Converting at the start would take hours for a large ledger, and treating them as holes would have every node fetch its own history from the others. So
they are renamed, served through their own index, and merged like any short pack. A rename to a fixed name would have brought the old bug back for the second copy, so the new name is random.

**Merges are at fixed boundaries.** Tiers of sizes would rewrite entries several times at the peak. A segment is merged once, when it is whole. Only small packs, as on a quiet ledger, are merged earlier.

## What went wrong

- **Three nodes that had each lost an index and a different bundle could not mend each other.** An existing test of real processes found it. Each held the hash that the others lacked, but none could prove its own
  pack, so none offered anything. The old index was a file of its own, and never had to be proved. Now a node offers hashes that it only supposes, since the asker proves them anyway, and asks for small subtrees bundle by bundle too.
- **A half-copied pack was taken for one of a newer release.** In 1 of 300 random walks, the place where its last page should be was exactly a part of a record, whose checksum covered the same number. Pages and records now use different numbers.
- **An export filled one pack for each 256 entries,** with two syncs each. It now fills 2 MiB at a time.
- **The timer that publishes a quiet ledger's draft also fired at the peak,** just before each log file was freed, and doubled the packs and the saves of the base. It now counts only quiet moments.
- **Every node merges at the same position,** so the first pace of 15 MB a second put a burst on all of them at once. A merge now takes about 6 s of the 10 that a segment lasts at the peak.
- I guessed 10 MB a second for the migration. It is 5, since each byte is read four times: to copy it, to read the pack back, and both again before the old file goes.

## What was measured

All of it ran on four cores of a machine whose load was 40 to 70 on 32 cores, so the tails are mostly noise.

Three nodes and the client took 25,000 writes a second for 25 s, in alternating runs. Each run has two merges.

| | 0.3.0 | the commit before packs | packs, before the timer's fix |
|---|---|---|---|
| CPU seconds for a million writes, all nodes | 91.5, 94.0, 92.3 | 92.1, 93.8, 92.1 | 90.2, 94.1, 93.5 |
| p99, ms | 97, 76, 77 | 87, 139, 85 | 100, 84, 185 |

A profile puts a merge at 0.6 µs for each entry of 200 bytes, or about 1% of a follower's work. That is a real cost, though below the noise here. These runs cannot show whether the p99 is the same, which needs a quiet machine. The ledger alone, in `BenchmarkWrite` with seven writers of 24,000 entries a second each,
had a p99 of 4.2, 3.4 and 2.1 ms for 0.3.0, and 2.3, 2.7 and 2.7 ms with packs. The proof of a random old position takes 17 µs, where it took 11.

A network of 0.3.0 with 2 million entries was upgraded node by node under 3,000 writes a second. The longest write took 55 ms, the 140 MB of each node were converted in 30 s, and the audit passed.

`TestARandomWalkLosesNothingThatAnyDiskHolds` moves, copies, half-copies and flips files, kills the ledger and cuts its power, also between two operations of a merge or of the migration. It passed 1,000 seeds three times. In its usual 30 seeds
it catches each of five faults that I put in: no read-back before a removal (1 seed), no comparison of a draft (9), no sync of a draft (24), no sync of the folder (16), and a fixed name for old files (2).

## Lines

| | deleted | added |
|---|---|---|
| the format, `node/pack` | | 643 |
| the archive, in `node/ledger` and `node/join` | 1,921 | 2,222 |
| the migration, `ledger/earlier.go` | | 331 |
| tests | 738 | 1,494 |

The plan expected 400 more lines, and there are 1,275 more. The special cases are gone, but merging, the proof that a file fits, and a format that stands alone are new work.

## What is worse than before

The index dies with its pack. If every node loses the same pack, a retired node or an export that ends inside it cannot be checked, where the old index would have proved all but its last bundle. And if every
copy of a pack is cut short, what is left of it cannot be proved without an export.

## The pace of merges and inspections

positions, from a multiple of that number. Once the node holds all of a segment, it merges the segment's packs into one *full pack*. Before that, it
merges neighbouring packs of under 1 MiB whenever a segment has more than 64 of those. A merge runs in the background at about 6 MB a second. It goes at 15 MB a second
while more than three segments wait, and up to eight times as fast again while more than 256 short packs do, as in a join.
On a busy ledger each node first waits a random time of up to 7 s, so that the nodes do not all merge at once. A merge begins only if the disk has room for twice its files and 32 MiB more. Otherwise the node logs that the merge waits, and goes on with the packs that it has.

At each start a node reads one page of each pack's index, and checks it against the tree. While it runs it checks the files of 256 segments by name and size twice a second,
and looks for new files. With more than 2,048 files it looks less often, about every 2 s for each year of history.
If a file has been replaced, or a reader meets damage in it, the node reads all of it.
