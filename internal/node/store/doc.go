// Package store keeps ordered rows on disk, and is built for look-ups that miss every cache.
//
// Rows lie in sorted runs of files that never change. Each file's filter and separators stay in memory, so a look-up
// knows which page to read before it touches the disk, and a batch reads all its pages together. There is no
// write-ahead log, since the ledger is that log: a crash takes the store back to an earlier Write, never into one.
// The store caches no rows.
//
// # Runs
//
// New rows gather in memory. After about 32,000 entries, or 16 MB, they are written out as a run, which is one or
// more sorted files called tables. A row in a newer run hides the same row in an older one.
//
// Runs would pile up, so the store merges them in the background. Each run belongs to a tier, and a merge turns
// several runs of one tier into a run of the next. Most rows are final, which means that they will hardly change
// again: used references, pages of history and finished documents. The store sets those apart from the live
// documents, and seldom rewrites them. So the cost of a write depends on the number of live documents, and hardly on
// the ledger's age. These are the tiers, with what each holds and when it is merged:
//
//   - Tiers 0 to 2: Recent changes. A run covers about 32,000, 260,000 or 2 million entries. Merged: when the tier
//     has eight runs. In a rush, tier 2 waits for sixteen if the base is large.
//   - Tier 3, the base: The live documents and all index rows, in one run. It is rewritten with each merge from tier
//     2, and the final rows then go to tier 4.
//   - Tiers 4 and 5: Final rows. Merged: when the tier has four runs.
//   - Tier 6: Final rows, in runs of about 100 million. Merged: only when the filters outgrow 7/8 of cache_bytes. By
//     default that is at about 780 million rows.
//   - Tier 7, the bottom: The oldest rows, in one run that has no filters. It is rewritten with each merge from tier
//     6.
//
// An index row puts a row in a list, such as the bills that a member holds. In memory there is only a note, called a
// posting, that the row has joined or left the list. Index rows are made when the run is written, so a bill that has
// come and gone by then costs none.
//
// A merge commits one table at a time, so it needs little free space, and goes on where it was after a restart. It
// begins slowly, at 16 MiB a second, to leave the disk to the ledger's syncs, and speeds up as more runs arrive. From
// 18 runs on, a merge of tiers 0 to 2 splits each step's keys among up to eight cores. If such a tier reaches 32 runs
// all the same, writes wait for the merge.
//
// In a rush, as when a backlog drains, enough rows for a run come in less than about a second. The store then writes
// fewer and larger runs, of up to 260,000 entries or 64 MB. These go straight to tier 1, except in an audit whose base
// is over 3 GiB. There they pass through tier 0, so that the base is rewritten an eighth as often.
//
// # Reads
//
// Each table has a filter, which says whether the table may have a key, and separators, which say on which page it
// would be. Both stay in memory. A batch of look-ups therefore knows all its pages beforehand, and reads them
// together. Members choose the keys, so each store hashes them with a secret of its own, and nobody can pick keys
// that defeat the filters.
//
// A store of up to 1 GiB is read through the system's page cache. On Linux a larger one bypasses that cache, with
// asynchronous I/O. At most 256 reads are then at the disk at once, so that a sync never waits behind more. Where
// asynchronous I/O is not available, reads take about twice the processor time.
//
// A node that starts preloads its newest tables: it reads their live rows in order into the page cache, up to
// cache_bytes. Those tables are then read through that cache until they are merged.
//
// A table has up to 64 MiB or half a million rows.
//
// # Damage
//
// Everything that the store reads has a checksum. A page's checksum also covers its file and offset, so a page that
// is intact but misplaced fails too.
//
// A read that meets damage returns an error, never a wrong row, and the node rebuilds its state. A damaged store can
// still be opened read-only, and scanned on both sides of a bad page.
//
// A full disk or a lack of descriptors is not damage. It stops the store, and leaves its files as they are.
//
// # Format
//
// The folder has these files:
//
//   - manifest: The tables that hold exactly one state, and which state that is. It is replaced by renaming, after
//     its tables are synced.
//   - ID.table: A table. ID is a random 64-bit number in hexadecimal. A start removes tables that nothing lists.
//   - pin-SIZE: A manifest that is kept for joining nodes. Its tables stay until it goes.
//   - build, part-N: Manifests of an import that is under way: one with only the secret, and one for each finished
//     part.
//   - lock: Keeps a second process out.
//
// Fixed-size numbers are little-endian, and all others are unsigned varints. Bytes are a length and that many bytes.
// A checksum at place p is CRC-32C, continued from the top 32 bits of (p + 1) × 0x9e3779b97f4a7c15, and 1 in place of
// 0.
//
// A manifest is:
//
//  1. The format, 1, in one byte, and the two halves of the secret.
//  2. The ledger's size, and the state's own record as bytes.
//  3. The number of runs. For each, newest first: its tier; 1 if a merge is still adding to it; as bytes, the key
//     before which a merge has taken over its rows, or nothing; and the number of its tables.
//  4. After each run, for each of its tables in key order: its ID, its pages, the length of its separators, the
//     length of its filter, 1 if it has index rows, and its first and last keys as bytes.
//  5. A checksum at place 0.
//
// A table is pages of 4,096 bytes, then the separators, then the filter at the next multiple of 8, then zeros to a
// whole page.
//
//   - A list is items in key order. An item is the length of the prefix that its key shares with the one before, the
//     length of the rest, twice the value's length (plus 1 if the row is deleted), the rest of the key, and the
//     value.
//   - A block is one page, or as many as its only row needs. It has 4 bytes of checksum, 4 of its list's length, the
//     list, and zeros. The checksum covers all that follows it, at place ID + page.
//   - The separators are lists of 16 items, one item for each block. An item's key is the shortest that separates its
//     block from the one before. Its value is empty if block n is just page n, and otherwise 4 bytes each of the
//     block's first page and its number of pages. After the lists come 4 bytes for the offset of each, 4 for their
//     total length, and a checksum at place ID + pages.
//   - The filter is over the SipHash-2-4 of each key, except those of deleted index rows. It ends in a checksum at
//     place ID + pages + 1.
//   - In tiers 0 to 2 it is a blocked Bloom filter: 12 zero bytes, 4 for its number of lines, zeros up to a multiple
//     of 64 in the file, and the lines. A line is eight 64-bit words. A hash h belongs in line h × lines / 2^64, and
//     sets bit (h >> 6i) mod 64 of its word i.
//   - In the other tiers it is a binary fuse filter (Graf and Lemire, as in FastFilter/xorfilter): 8 bytes of seed, 4
//     of segment length, 4 of segment count, and fingerprints of 8 bits. A fuse filter with fingerprints of 16 bits
//     is read too, in any tier.
//
// A key has 1 to 8,192 bytes, and a value up to 16 MiB.
package store
