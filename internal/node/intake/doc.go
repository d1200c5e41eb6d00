// Package intake lets any node take writes. It has two sides:
//
//   - A Desk runs at the entry node, which is the node that a client talks to. It forwards the client's requests to the
//     leader, and keeps them until it can tell what became of them.
//   - A Judge runs at the leader. It applies the rules to those requests, and answers with verdicts.
//
// A Batch goes through a Desk like this:
//
//	Accept ─▶ waiting ── Ready ──▶ flying ── Hear ──▶ judged ── commit ──▶ finished ──▶ Done
//	             ▲                    │                  │
//	             └────────────────────┴──────────────────┘  sent again
//
// It waits in a line, which is one member's queue. Each sending of it is a copy, of type Forward. A copy flies until it
// lands, which is when its verdict comes or the Desk gives it up. A verdict holds once the root entry that it names has committed.
//
// If the leader changes, the Desk sends again every copy that flies, and later every batch whose verdict can no longer hold.
// This package keeps no table of duplicates. The rules find that a write's version or reference is used, and say Earlier.
//
// Start with desk.go and judge.go. The other files each add one thing:
//
//   - line.go limits what a member may have waiting and in flight. Writes that have waited long in their client are old,
//     and have a second line, so that they do not delay new ones.
//   - settled.go keeps a client's requests in order. A request follows the earlier ones that it names. The leader judges it
//     only if it has settled those, by giving each of their writes a final result. Otherwise the request is cut short: no
//     rule sees it, and the client sends it again. carry.go keeps that order going through an election, and hurry.go
//     deals with a new request that follows an old one.
//   - review.go and rival.go check the leader's refusals, which come with no proof.
//   - debt.go and excerpt.go let an entry node answer its clients while it is still catching up.
//
// Both sides are pure: they have no goroutine, read no clock and wait for nothing, so the simulator runs them too.
// Package server drives them. docs/forwarding.md gives the rules and the reasons, and docs/glossary.md the other words.
package intake
