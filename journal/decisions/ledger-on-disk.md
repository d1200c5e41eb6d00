# The ledger on disk

## The problem

One sync of the ledger lies on every commit's path, about 2,000 times a second. A bare commit round, with no ledger behind it, had
shown that growing a file costs more than overwriting zeroed space: p99 6.5 ms against 2.5 ms for a whole
commit round. The same store must also be truncated safely, have holes (a joiner, damage), open in the
same time at 2 billion entries, and give any old entry with its path in a few reads.

## Two designs

**Write each entry once,** to segments zeroed ahead, as first designed. On paper it went badly:

- Zeroing ahead writes every byte twice anyway.
- Every sync's vote, stamp and certificate stay in the segment for ever. At the year's average of 63 writes
  a second, nearly each write has a sync and a certificate of its own: about 300 bytes with four signers,
  beside an entry of 200. That is arithmetic, not a measurement.
- Segments differ from node to node, since batches do. So filling a hole and repairing a frame are each
  a format of their own, and truncation has to edit files that readers use.

**A reused log, and an archive behind it.** Log files are zeroed once in a node's life and then overwritten in
turn. Committed entries are copied to an archive of fixed bundles. Each entry is written twice, which is
what zeroing cost. Only the log is truncated; only the archive has holes; and archiving, filling in and
repair are one function.

I built the second alone. That departs from the rule that an entry is written once, so I set it beside the
best that the first could do: a plain file, zeroed before the clock starts, with no index and no tree.
`go test ./internal/node/ledger -bench Write -benchtime 8000x`: seven writers on one ext4 disk, each 12 entries
every 0.5 ms. Two runs, on a 32-core machine that other work kept at a load of about 40:

| wait for one batch | p50 | p99 | p99.9 | kept the pace |
|---|---|---|---|---|
| plain file, appending | 663, 739 µs | 1,640, 2,388 µs | 4.1, 5.8 ms | no: 720, 825 µs a batch |
| plain file, zeroed beforehand | 438, 410 µs | 1,316, 980 µs | 4.5, 2.2 ms | yes |
| the ledger, with hashing, archive and roll-over | 237, 456 µs | 697, 1,064 µs | 1.2, 2.7 ms | yes |

So appending is clearly worse, and the whole ledger is within the noise of that bound.

## Smaller choices

- **Blocks with their own headers.** A reused file is full of stale frames, and of members' bytes, which could
  imitate a frame. I first meant to salt the checksums, but then the salt needs a safe home. With a header in
  every 4 KiB block, no member's byte lies where a header is looked for. The padding is free, since the page
  cache writes whole pages.
- **Bundles of 32.** Nodes inside a bundle are hashed on demand, so the tree and the index cost about 3 bytes an
  entry, not 64. An old entry with its path takes 26 µs from the page cache, and a recent one 0.56 µs.
- **Direct I/O: tried, not kept.** Fourteen writers of 4 KiB, four rounds each, p50: buffered with fdatasync 278
  to 811 µs, O_DIRECT with fdatasync 343 to 722, O_DIRECT with O_DSYNC 308 to 701. CPU was 57 to 80 µs a write
  for all three. Any gain was lost in the noise of a busy machine, on a disk without forced unit access.

## The platform counter

One more overwrite and fdatasync: 200 µs alone (`go test ./internal/node/platform -bench Counter`), in series
with the ledger's, so it about doubles the disk's part of a commit. The pipeline overlaps it with the next
batch's sync. I looked for a way to run both syncs of one batch at once, and found none that is safe. The
counter could then be one ahead of an honest disk, so a node would have to trust a disk that is one behind.
But that is just what a copy taken one sync ago looks like.

"The stamp is not behind the counter" turned out to be too weak. A counter that is lost starts again at 1,
and then a backup stamped (5, 100) is ahead of it. So a lost counter restarts at a random number, and a disk
is trusted only if its stamp is also below the present start.

## What the tests found

- Erasing a discarded tail can itself be torn. That left a block with a bad checksum and part of the tail in
  it, which Open ignored. Open now zeroes such blocks too.
- Pebble creates a new manifest and the marker that points to it under one sync of the folder. A crash that
  keeps only the marker makes the store unreadable. The in-memory file system does that now and then; a
  journalling one should not. The data folder now syncs in between.
- A review found that syncing at Open is not enough. After a failed sync Linux may keep the pages and mark them
  clean, so the next start would vouch for a frame that is not on disk. Open now writes the last frame again.
- I had assumed that a node which lost its base could check its leftover archive at once. It cannot: a proof
  needs the tree to the right, which is in the gap. So history is filled in newest first.
