// Package state applies entries to the ledger's rows. One deterministic apply serves the leader, the
// followers, replay after a crash and auditors.
//
// An entry passes four marks, in order:
//
//	prepared   parsed, hashed, its signature checked and its rows fetched, on any goroutine
//	applied    by the one ordered goroutine, in memory; it may still be rolled back
//	committed  visible to Views
//	durable    committed and synced in the ledger; the store may now take it, in the background
//
// The store has no log. It saves its position and digest atomically with its rows, so after a crash
// it is the exact state at some earlier root entry, and the ledger is replayed from there.
//
// # What apply checks
//
//   - genesis: It is at position 0, and is this ledger's.
//   - a request's writes: The seal's signature covers exactly these bodies and the omitted ones. The key is the
//     member's, not revoked, and of the right role. The request has not expired. Time does not run backward. No
//     reference is used twice. The rules of trade or governance allow each write.
//   - root: Its leader is a voter and has signed it for this position. Terms never fall, and each has one leader.
//     Time does not run backward. The Merkle root, state digest and directory hash are right.
//   - transition: It names the set that a vote has decided.
//   - handover: Majorities of both sets have signed a checkpoint that holds the transition.
//
// The signatures of requests and root entries are skipped only in a replay of the node's own ledger. An audit skips
// none.
//
// A unit that fails leaves no trace. A node stops, rather than blame the entry, if it cannot read its store or if a
// vote has raised the version of apply beyond what its release knows.
//
// The leader may also cut a costly request short. Older entries may not have been cut, so once a unit has changed 16
// MiB, only the last value of each row is kept of the rest.
//
// # The digest
//
// docs/state.md defines the digest, and package lthash says how strong it is. The switch to version 4 hashes no row
// again, so it needs no pause. A bill moves to the new sum at its next event.
//
// After the switch, these positions decide which sum a row is in:
//
//   - a bill, credit, record or instruction: its latest event.
//   - a drawing: its presentation.
//   - a page of a history: the last event on the page.
//   - a reference, a call's filing, or an event's bystanders: that entry.
//   - a row of governance: none, so it stays in the old sum.
//
// # Keys
//
// A key's first byte says what its row is (package rules). A reference's key is r, the member's name after its
// length, and the reference; its value is a position, as a varint. Index rows (x) are derived by each node, and are
// in neither the digest nor a snapshot.
//
// Guards leave two kinds of row, each a varint that only rises. A horizon has the key q ‖ name member ‖ uint key
// number, and holds the latest until. A mark holds the highest number. Its key goes on with the client's id, and the
// first 16 bytes of the SHA-256 of the subject's own key, which is empty for governance.
//
// # Where a row lives
//
// A row is in up to three layers:
//
//   - log of versions: Every change that the store lacks or an open view predates, and the last 32 MiB that it has.
//     Size: about 50 MiB, used again and again. It grows if the store lags; past 256 MiB of backlog the node takes no
//     more entries.
//   - row cache: Live rows that were written of late, and any that were read. Size: what the filters leave of
//     cache_bytes.
//   - store: All rows at one root entry that is both committed and synced, with that position and the digest. Size:
//     data/state/store, and most of cache_bytes for its filters on an old ledger.
//
// The store needs one read of the disk for a row that the cache lacks. All the reads of a batch are issued together,
// on followers too, and while the disk is slow a follower reads for up to 16 batches at once. A batch holds at most
// 512 bytes for each row that it wants, on average. Larger rows are read in order, when their write is applied. So
// are those past the first 8,192 of one request, at the leader.
//
// cache_bytes is a limit, and a small state uses less. A start fills the cache with the rows that changed last, until
// the first write comes, and it shrinks as the filters grow. A reference, a history page or a finished document is
// cached only if it is read. A full cache lets go of those first, and then of the rows written longest ago. Answers are
// the same with any size.
//
// A read never delays a commit.
//
// # Tables for signatures
//
// A signature is checked against tables of multiples of its key (package sig). No answer depends on which tables
// there are. Up to 96 keys get a table of 1.2 MB, and up to 20 busy ones a larger table.
//
// The larger tables take at most 110 MiB. Only a node makes them, and only if its memory limit leaves that much
// beside cache_bytes and the heap. On Linux they lie outside Go's heap, on huge pages where the system allows them.
//
// # Crashes and damage
//
// A start replays the ledger from where the store last went to disk. A clean stop leaves at most its last moments to
// replay. The store goes to disk at these times:
//
//   - Whenever there are enough new rows for a run, so that a replay is short.
//   - Once 128 MiB of rows have been written or replaced, so that it is short even if small writes replace large
//     records.
//   - As soon as a new pack has entries that it has not saved, except in a rush, so that no row rests on the archive
//     alone, where damage may go unnoticed.
//   - 10 s after a change, so that on a quiet ledger no row rests for long on the log alone.
//   - As soon as the history has a hole that a replay would meet, so that a kill or a power cut stays safe. An
//     accepted loss makes the node whole only after that.
//
// Damage to the store leaves the mark data/state/damaged. The node then moves the state to data/aside, and rebuilds
// it. It removes aside once it has caught up with a leader and has the new state on disk. So a rebuild needs free
// space for a second state.
//
// # When no state can be replayed
//
// Past a lost range of the history, no replay can make the rows again. A node then gets its state from the others,
// and needs no leader or commit for that.
//
//   - One sound state restores all the others.
//   - If every state is damaged, each node serves what it can read of the one that it has set aside. A range of rows
//     is taken from one node up to its first damaged page, and from the next node from there on. Where all fail at
//     one key, what is left there is joined row by row. The root entry's digest checks the result.
//   - Rows must all be of one position. So a node replays its own log over the old state, in memory, and serves any
//     root entry that it reaches. The replay ends at a row that cannot be read, or after 256 MiB of changes.
//   - A state whose manifest is damaged, or that lacks a table, gives no rows.
//
// # Snapshots
//
// At a root entry that is flagged as a snapshot point, every node pins its store. A pin shares its files with the
// store, and stays until 10 minutes after its last use. A node keeps at most three that are not in use.
//
// A snapshot point must commit. If no source's commit moves for a second after a joiner has asked for one, the joiner
// asks each source to pin its store where it is, at its last certified root entry.
//
// A joiner pulls key ranges from any nodes. A range is a stream of varint(len(key)) key varint(len(value)) value,
// ended by a zero byte. The rows become a store only if their keys ascend strictly, and the ranges' sums add up to
// the root entry's digest.
//
// Each range is synced as it ends, so a joiner that restarts fetches only the ranges that it lacks.
//
// # Timing
//
// To time the state alone:
//
//	go test ./internal/node/state -run '^$' -bench . -benchtime 1x -bills 5000000 -writes 5000000
package state
