// Package server limits what each party can take of a node, together with package hub. docs/architecture.md says what a
// party is, and gives the main limits. The finer ones are here.
//
// # Connections
//
//   - Past 16,384 connections, the party that has most loses its newest, or is told busy if it is the one that dials.
//   - Past 256 connections under keys that the ledger doesn't know, a key that has none takes the place of the oldest from
//     the address that has most. Any other is closed.
//   - When the port has no more room for connections that have yet to show who calls, the oldest from the address that has
//     most is closed.
//   - Toward the limit on open reads, each 8 KiB of a call counts as one more read, and so does each Watch past a
//     connection's first.
//   - A connection is closed once 4,096 TLS records wait for a client that reads nothing.
//   - TLS handshakes compute on at most half of the node's threads. Those under way go before new dials.
//   - Under load the node reads all connections on a beat of 0.4 ms, in place of waking for each packet.
//
// # Turns
//
// Each call takes a turn to do its work, and its party is charged the time that the turn really took. The party that has
// used least goes next. No party gets all the turns, so a party whose calls are slow holds up only itself. The calls of a
// connection that has closed are dropped. These are the turns for one party, and then for all parties together:
//
//   - Gets of up to 64 KiB: twice the node's threads; three times the threads.
//   - Larger gets, scans, lists, pages of entries, receipts and consistency proofs: a quarter of the threads; a quarter of
//     the threads, and one.
//   - Reviewing a refusal, or a repeat or conflict whose earlier entry is in memory: one; a quarter of the threads, and one.
//   - Reviewing a repeat or conflict whose earlier entry is in the archive: one; a quarter of the threads, and one.
//   - The directory and the status: one; two.
//
// A request of repeats and refusals is read for at most 1 s, and no other request's receipts wait for it. If it has receipts
// of its own, its one reply leaves within 200 ms of the commit. Writes that are not reviewed in time get "unknown" with the
// rule repeat-waits, and the SDK sends them again.
//
// # As an entry node
//
// The server drives package intake, whose rules are in docs/forwarding.md. These are the finer points.
//
// It takes a verdict only from the node that was sent the copy. If no further root entry is due, the verdict names the last
// one, and the leader first confirms that it still leads, as it does for a read. During an election the entry node already
// sends its batches to the candidate that it supports, which holds them until the election is decided.
//
// It reviews a refusal with the same code as the leader, and saves nothing. Its state may be later than the one that the
// leader judged, which does no harm, because a write that is refused stays refused. A duplicate needs no review, since its
// receipt proves it. For a refusal, what the client is told depends on what the node finds:
//
//   - The same refusal: that refusal, in its own words.
//   - That another write has since used the version or reference: that conflict. A client that has not said Hello is told
//     "cut short".
//   - A refusal by another rule, in another state than the leader's: "cut short", so that the write is judged again.
//   - No refusal, while it is still catching up: "cut short".
//   - No refusal, although it has caught up: "unknown", with the rule disputed.
//
// A node that trails rebuilds its batches' entries from the requests that it has kept, and checks them against the excerpt's
// certificate, which takes the place of its own commit.
//
//   - An excerpt proves saved writes, duplicates, and conflicts between two issues, two records, or two ways in which a
//     holder passes a bill on. Reads and other refusals wait until the node's own state can answer them.
//   - A node gets no more excerpts once it has stopped taking entries, or has trailed for 5 s. Its clients then find it
//     slow, and move to another node. The 5 s do not apply behind a narrow link, since the clients would have to cross the
//     same path.
//
// # As a guide
//
// The far node of a detour must prove its key to the guide first. It is the far node that checks the client's key, so a
// guide with an empty disk can serve keys that it has never heard of. The metric tidewater_detours counts a guide's detours.
//
// The SDK closes its detours 10 s after its own node serves again. A client that can dial only one member's nodes, and does
// not trust them, keeps up to two detours for its checked reads. One that reaches only a region far from the leader keeps
// one detour to a third region, in case the route to the leader is cut. It opens that once it has run for 2 s.
package server
