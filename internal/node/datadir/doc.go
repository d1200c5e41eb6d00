// Package datadir opens a node's data folder, and keeps its two stores in step.
//
//	ledger/     the entries, the tree, the election vote and the stamp
//	state/      the rows, at some committed position of the ledger
//	aside/      states that were damaged or replaced, until a later one is verified and on disk
//	incoming/   a snapshot's rows, while they are downloaded; they outlast a restart
//	install     says that incoming/ is complete and verified, and where the ledger goes on from
//	ledger-id   the label, which says whose folder this is; each part that may be a volume has one too
//
// The folder, ledger/, ledger/archive/ and state/ may each be a volume of its own.
//
// # Volumes
//
// A volume that is not mounted yet looks like an empty folder. A node that took it for an empty disk would catch up
// in the bare folder, and its true disk would then be an old one. So each of those four parts has a label, the file
// ledger-id. The label names the ledger, the node and the part, and has a number that rises each time the node opens
// its volumes. The node lists its volumes in data.volumes, beside data/, with the same number. At a start it checks
// each part before it writes anything:
//
//   - The part is missing, has no label, or is a link that leads nowhere. If it has a volume of its own, the node
//     waits. Otherwise the part is filled from the other nodes.
//   - Its label has a lower number than the list. If it has a volume, the node waits, and otherwise the part counts
//     as an old copy. An old state/ is used, since it only takes longer to replay.
//   - It has a sound log that is over 32 syncs behind the platform counter. If it has a volume, the node waits, and
//     otherwise the part counts as an old copy.
//   - It has another node's label. If it has a volume, the node waits. Otherwise the part counts as an old copy, and
//     gets this node's label. The label also names the other node until this one has caught up, so nobody can vouch
//     for that disk.
//   - It has the label of another ledger or of another part, or is in use by another running node. The node stops,
//     and names the folder.
//
// If state/ has a volume of its own, the node keeps the state, its label, aside/ and incoming/ under state/volume/,
// because it replaces a state by renaming folders. Otherwise state/ has no label.
//
// The labels have two limits:
//
//   - A copy of the archive's volume that was made while the node ran passes for current. The node fetches what the
//     copy lacks from its peers.
//   - An archive with no label is not recognised as another ledger's if it lacks both its first entries and the
//     hashes at this node's base.
//
// # Damage
//
// Package ledger describes its own files. These are the others, with what each holds, and what happens if it is
// damaged:
//
//   - state/: the rows, and the snapshots that are kept for joiners. If damaged: the node fetches a snapshot. If the
//     ledger is small, or no peer offers a snapshot within 5 s, it replays the ledger instead.
//   - state/feeds: the index of which entries concern each member. If damaged: the node indexes those entries again.
//   - aside/N/: a state that was damaged or replaced, until a later one is verified. If damaged: its sound pages can
//     still serve.
//   - incoming/, install: a snapshot that is being fetched, and the decision to install it. If damaged: the snapshot
//     is fetched again.
//   - ledger-id: the folder's label. If damaged: it is written again.
//
// Most damage is repaired while the node goes on working. If damage keeps a node from replaying its ledger at a
// start, the node mends first: it fetches what it lacks, serves its own history and state to its peers, and does
// nothing else. It discards nothing, so the network comes back even if every node is damaged, each in a different
// place.
//
// A node never gives up on damage. If it must reopen its stores more than three times in quick succession, it logs
// that the disk may be failing, and pauses for up to 30 s between tries.
//
// The removal of a file inside state/ shows only when the store next needs that file.
package datadir
