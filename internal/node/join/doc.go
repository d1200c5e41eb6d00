// Package join moves state and history between nodes, on connections of their own.
//
// A node that is new or far behind fetches a snapshot of the state (Fetch), installs it, and follows
// the ledger from there. Keep then fills in the history behind it, repairs damage in the same way, and
// looks for damage that no reader has met yet. Serve is the other end of all that.
//
// Keep also asks the other nodes what they hold. From that a node counts the copies of the history
// (Copies), and a retired one learns when it is no longer needed (StillNeeded).
//
// No source is trusted. Rows are checked against a certified root entry, and history against the
// node's own tree, before any of it is used.
//
// # Joining
//
// Replaying a long history takes too long, so a node that is far behind fetches a snapshot, which is the state at one
// root entry. It follows the ledger from there, and fills in the older history afterwards. A node does this when it
// lacks over a million entries and over an eighth of the ledger, or when no leader can give it the entries that it
// needs. It trusts none of its sources. tidewater status shows the phase, the progress and the time left. These are
// the phases:
//
//   - waiting for a snapshot: The node looks for a peer with a fresh snapshot, or asks the leader to have the nodes
//     take one. If nothing commits, the peers offer their states as they are. The node checks that the snapshot's
//     root entry is certified.
//   - fetching the snapshot: Ranges of keys come from the followers, the near ones first, on up to 16 connections. If
//     a source fails, trickles or sends far too much, another takes over its range. The leader is the last resort.
//   - building the state: The digest of the rows must equal the one in the root entry. If it does not, the node
//     compares its ranges with each source in turn, until an honest one has replaced the bad ranges. The node then
//     installs the snapshot, and a later start finishes the install after a crash.
//   - filling in the history: Old entries come from the same sources as their packs store them, the newest first.
//     Each piece is proved against the node's own tree, and a restart loses at most the packs that were being
//     written. Meanwhile a read that needs missing history gets "not now", and a repeated write gets "unknown".
//
// These transfers have connections of their own, and give way to commits in four ways:
//
//   - A source that commits 20,000 entries a second or more spends at most a 16th of its processors on reading for
//     joiners. It sends them at least 12 MiB a second together, and at most 48, or 192 while its packets meet no
//     queue. At a tenth of that load it sends ten times as much, and an idle source has no limit.
//   - Between sites, a source on Linux slows down when its connection's round trip grows. So on a narrow link it
//     takes only the room that commits leave.
//   - For up to 2 s after commits have stalled, a busy source sends nothing, so that the writes which have piled up
//     go first.
//   - The joiner catches up before it begins a long history, and then checks that on three quarters of its cores.
//
// # The scrub
//
// Damage that nobody reads would otherwise go unnoticed until the other copies were gone too. So each node slowly
// reads all of its files from the disk, past the page cache, and checks them. It reads its archive at 2 MiB a second,
// which is about 180 GB a day, and its state and its log at about 0.5 MiB a second each. A large state is read
// faster, so that a pass takes at most three days. Passes over the archive and the state begin at random, so restarts
// leave no part out. It logs any damage that it finds, and repairs that without a restart.
package join
