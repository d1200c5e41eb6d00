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
package server
