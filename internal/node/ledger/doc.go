// Package ledger stores the entries and their Merkle tree.
//
// Three kinds of goroutine use a Ledger, and each method says which it is for: the one ordered
// goroutine, which never waits for the disk; the one sync goroutine; and any number of readers.
//
// docs/storage.md has what an operator needs to know.
//
// # The path of an entry
//
// An entry passes through three places. codec.go gives the formats.
//
//  1. The window. A node appends an entry in memory first. The window holds all that is uncommitted or not yet in the
//     archive, and about 32 MB more, so the receipt of a recent write needs no disk.
//  2. The log. The node syncs new entries to the log before it signs for them. Each sync writes one frame, which also
//     holds the node's term, vote, stamp and newest certificate, and any time that it had heard before the log did.
//     The log is a few files of 8 MiB that are zeroed once and then overwritten in turn. So a sync changes no
//     metadata, and does not wait for the file system's journal.
//  3. The archive. Once entries are committed, a background task copies them into packs. The node then moves up its
//     base, the point from which a restart replays the log, and the log's space before that point is used again.
//
// So only the log ever drops entries, and the archive holds only committed ones. A clean stop moves the base up to
// the last commit. A restart reads the base, the log and about 7 KB of each pack.
//
// # The archive
//
// A pack is written to a temporary file, synced, read back from the disk, and only then given its name. Until then it
// is an unnamed pack.
//
// The archive is the union of all the packs in ledger/archive/ that match the node's Merkle tree. A range that no
// pack holds is a hole. The node mends a hole by writing another pack, and never by patching one. It removes a pack
// only when other packs hold all of its entries, and the disk has just given those back.
//
// Inside a pack, entries are stored and checked in bundles of 32. About every 1,024 entries or 192 KiB, a bundle also
// keeps a certificate, called a waypoint. A lagging node commits from one waypoint to the next.
//
// New entries first go into short packs: one each time a log file is freed, or within about 3 s on a quiet ledger
// once they take up a 32nd of a log file or complete a segment.
// The ledger is divided into segments of 262,144 positions, and once a node holds a whole segment it merges that
// segment's packs into one full pack. Merges run slowly and at random times, so that they do not delay the commits of
// a majority at once. A merge waits, and says so in the log, until the disk has room for twice its files and 32 MiB
// more.
//
// # Damage
//
// Everything on disk has a checksum, and history is checked against the tree as well. Wrong bytes, a missing file and
// a page that the disk cannot read all count as damage. A lack of permission, memory or file descriptors does not,
// because the data may be sound. A node fetches the entries of a pack that it may not open, and counts that as
// denied_packs in its status. It does not start if it can open none of several. A log file or base that the disk
// cannot even open gets the ending .unreadable, and a new one takes its place.
//
// These are the files under the data folder, with what each holds, and what happens if it is damaged:
//
//   - ledger/N.log: the log. If damaged: see the next section.
//   - ledger/1.base, 2.base: two copies of the base, with the list of holes. If damaged: the other copy serves. If
//     both are lost, the node catches up as if it were new.
//   - ledger/base.awaited: the base from before a snapshot, while a missing log can still be put back. If damaged:
//     the node goes on from the snapshot.
//   - ledger/N.dropped: the sound frames of a damaged log that the node has given up, until it has caught up and
//     started again. If damaged: only a recovery reads it.
//   - ledger/archive/*.pack: the history. If damaged: the damaged bundle or missing file becomes a hole, and is
//     fetched from a peer. A damaged index is made again from the pack's entries.
//   - ledger/archive/*.draft: a pack that is being written, or entries that the log held when a snapshot replaced it.
//     If damaged: it is written again, or its entries are fetched from a peer.
//   - ledger/archive/snapshots/, rows/: at a node with no bucket, a snapshot from after a loss, laid out as in a
//     bucket. If damaged: the node stores another.
//   - ledger/roots: the hash of each segment, so that the loss of one pack leaves the others with their proofs. If
//     damaged: it is made again from the packs.
//   - ledger/pages: the hash of each 4,096 entries, in order, so that a pack which is cut short keeps the proofs of
//     its earlier entries. If damaged: it is made again from the packs after the next start.
//   - ledger/fitted: a fingerprint of each old pack that has matched the tree, so that a start need not read it. If
//     damaged: the next start reads every pack.
//   - ledger/remote: the list of packs that are only in the bucket. If damaged: their entries are holes until the
//     node has read those packs back again.
//
// A failed write or sync stops the node, and so does a full disk. The node never tries a sync again, because a second
// sync can report success for data that is gone. It also stops if the disk three times in a row does not give back a
// pack that it has just taken.
//
// # Torn or damaged
//
// A node begins a frame only when the frame before it is synced. So a crash can tear only the last frame, and a start
// cuts a torn frame off. If that frame was in fact synced and has been damaged since, the platform counter shows that
// the disk is behind. Any other incomplete frame is damage, and there are two cases:
//
//   - The end of the log is sound, and a later certificate covers the lost entries. The log then has a rift. The node
//     takes those entries from its own archive, a peer or an export, and checks them against that certificate. It has
//     then forgotten nothing, so it may trust its disk. A network therefore resumes after a power cut even if most of
//     its logs have rifts.
//   - The end of the log is lost too. The node drops back to the last certificate before the damage. It may have
//     signed entries that it no longer has, so it must be confirmed without trusting its disk. The same holds for a
//     rift that no peer fills while the others commit for 10 s.
//
// A node writes nothing to a damaged log until it has entries to store or is confirmed. Until then, you can put back
// a log file or a base that was only moved away.
//
// # Files that go missing
//
// A running node checks the names and sizes of its files about twice a second, and less often on a large ledger. It
// writes again whatever it still has in memory.
//
// What it no longer has of a pack becomes a hole. If a whole folder is removed, the node reopens its stores, and gets
// back what is gone as it would at a start. It does not make ledger/ or its archive again if that was only moved,
// mounted over or unmounted. A file that has taken the name of a log file or a base is kept with the ending
// .replaced.
//
// After each sync the node checks that the log file still has its name, so it never signs for entries in a removed
// file. But if it is killed before it has written a removed file again, its log is damaged. Keep jobs that rotate
// *.log away from the data folder.
//
// # Limits
//
//   - A pack's index is at its end. If a pack is cut short on every node, the loss reaches back to the last multiple
//     of 4,096 before the cut, until an export brings the missing hashes. A copy of the ledger that ends inside that
//     loss cannot be checked.
//   - A damaged pack stays on the disk for as long as any of its range is a hole, which after an accepted loss may be
//     for ever. Its sound bundles are still served.
//   - A rift in the log is filled only from one source that holds all of it as committed.
package ledger
