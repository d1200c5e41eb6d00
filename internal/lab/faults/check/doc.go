// Package check judges the record of a fault run against the promises in docs/promises.md.
//
// It shares only parsers with the system under test. Trees and proofs are transparency-dev's,
// signatures the standard library's, and votes and the rules of trade are worked out afresh.
//
// # Methods and limits
//
// The tests of this package show that each check fails on a doctored record. The checks trade-rules, feeds-whole and
// audit-agrees need a run with --office. These checks have a method or a limit of their own:
//
//   - saved-survives: The entry in each receipt must be at that position of the final ledger, byte for byte.
//   - receipts-verify: The SDK verifies every receipt. The judge checks the path of one in 61 and of every duplicate,
//     and checks one in 1,037, and every gateway's, from the genesis.
//   - ledgers-agree: Every node that has not retired is read in full.
//   - linearizable: Porcupine must find an order for a record's puts and reads, from their values and times alone.
//   - sessions-advance: Each read picks its node at random.
//   - time-not-ahead: The last entry may be dated at most 5 minutes after the last certificate was seen.
//   - two-seconds: It also fails if a client that is cut off from some nodes gets no linearizable read in 2 s.
//   - recovers: It fails if a node ends unprovoked or panics on a full disk. It also fails if, 90 s after the last
//     fault, a node is not confirmed and whole, a change of nodes still waits, or a feed has not reached the end. In
//     a scenario that allows no election it fails if the term rises, unless the leader has passed the lead to a
//     better placed voter. The strain is then repeated.
//   - damage-repaired: 90 s after a bit was flipped, the node must be confirmed and whole, with a sound copy of the
//     damaged entry.
package check
