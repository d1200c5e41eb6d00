# A first reading

This is a check by a model that had not seen the project. It read only the README, `docs/architecture.md` and the source of `internal/node/intake` without its tests, at 314ab0ff.
It then wrote down how a write travels, compared that with the code, and made three small changes. "I" is that model.

## The first account

This is the account as it was written, with its errors.

1. The member's system calls the gateway over HTTP, or the SDK. The SDK signs a request of 1 to 1,000 writes and sends it to the nearest node, the entry node.
2. That node groups the requests that came together on one connection into a Batch and offers it to its Desk. It checks no signature. The batch waits in its member's line; a full line answers "busy".
3. The Desk sends a copy (a Forward) to the leader and keeps the batch. I take `status.Chosen` to be another name for the leader.
4. The leader picks fairly among members, checks signatures, runs the rules and appends an entry for each write that passes. Then it appends a root entry and sends a verdict, which names that root entry and lists the writes that made no entry.
5. Each voter checks the entries again, syncs log and counter, and signs the checkpoint. Every voter sends its signature to every node, and each node builds the certificate.
6. Once the entry node has committed that root entry, it builds a Merkle path and sends position, path and certificate. If it trails, it asks the leader for an excerpt (an "Order"). It checks refusals against its own state; if it disagrees ("Disputed"), the client gets a final error.
7. The SDK verifies the path and a majority's signatures against the voters in the genesis, and reports "saved". The gateway passes the receipt on.

If the leader dies:

8. The Desk keeps its batches. When a new leader has been elected, it sends again every copy with no verdict, and marks the batch Doubtful.
9. A batch that has a verdict waits. If the new leader's log has that root entry, it is answered as usual. Otherwise it is sent again.
10. A write that the old leader had replicated is not saved twice: the new leader finds its version or reference used ("Earlier"), and the client gets the receipt of that entry. I think that `settled` and `carry` are the table of duplicates that makes this work.
11. After 2 s with no leader the Desk answers NoLeader, or Unknown if a copy may have been saved. The SDK hands that error to the member's system, which must send the write again.
12. "Old" writes are, I think, those that are being sent again after such a failure.

## Where it was wrong

| item | what the code does | what misled me |
|---|---|---|
| 2 | The entry node does check a governance request's signature, before it lets that request into a line of its own. It also checks a signature that the leader calls wrong. | The comment "whose signature nobody has checked yet". |
| 3, 8 | During an election, `Chosen` is the candidate that this node supports. So copies are sent again before anyone is elected. They are also sent again when a link is replaced, and after 2 s. | The desk stores it in a field named `leader`. |
| 5 | A voter sends its signature to the leader and, if that is far, to its own neighbours. The leader passes the rest on. | The diagram's arrow from the other voters to the entry node. |
| 6 | The entry node asks for nothing. The leader sees that it trails, and an `Order` never leaves the leader. | The name, and "Order asks". |
| 6 | A disputed refusal is not final. The client is told "unknown". | "The leader has ended it for good". |
| 7 | The SDK checks against the present voters, whom it knows through the lineage. | "From the genesis alone", and a table of steps that ended at the node. |
| 10 | There is no table of duplicates in `intake`. The state has the used versions and references. `settled` and `carry` keep one client's requests in order. | Nothing in the package said what "follows" or "settled" is for. |
| 11 | The SDK sends the write again by itself, until the call's time is up. I also left out that the entry node may be the leader that died. | No page that I read described a leader's death. |
| 12 | A write is old because it has waited for 2 s in its client, or 1 s in an outage. It need never have been sent. | "Out of a backlog" was the only explanation. |

## What confused me

README: "genesis", "anchor", "session", "version or reference" and "voter" are used and not explained. "A call that names neither picks one". "if no two writes share a signature". "version 4 of the rules" against "version 4 of `apply`". "platform key and counter".

architecture.md: "entry node" has nothing to do with a ledger "entry", and both are in one sentence. "It keeps any backlog to itself, and lets new writes pass that." "the same goroutine goes on to steps 3 to 6" (those are on another machine). "where another write has come between". "Seal" is in step 7's title only. "rows" comes before it is explained. "the second hop is a function call". The diagram sends the verdict before the root entry exists. Nothing says what happens to a write when the leader dies, and the table stops before the client verifies. "counts only if that log covers the mark". The table of turns: "three times", "one more" than what?

intake: the package comment is in message.go and explains two of some twenty private words. Desk, line, fly/land, few, patience, narrowPatience, crowded, narrowed, fit, widest; Chosen against Leader; "old"; "follows"; "fences"; "cut short"; "settled" (and `through` "settles" claims in another sense); carry, and its `mark` (not a voter's mark); hurry; debt/owe/claim/Order (`claim` is also an Exception in Review, `owedAt` is unrelated, and an order is also a recovery order); "met"; "turn" (not the turns of architecture.md); `Earlier` against `earlier()`; `place` is a type and an index; Hear on both sides, with different meanings; TakesLater; `rounded`; `ticket`; "Its owner sets ... Owner" (two owners); "Left"; "when that changed, or last had been lost"; "Only a write's refusal, or its entry, then covers all copies"; "no later term might ever show it to be false"; "a busy key" (a signing key?).

The architecture now follows a write through a leader's death and through the client's check. `intake` has a `doc.go` with a batch's life and the package's words, and its most misleading comments and private names are rewritten.
Its exported names are unchanged, and so are those that the simulator's planted bugs quote. The glossary explains most of the other words, but a reader of the package was not sent there.

## Three small changes

**An instruction whose key was revoked now says that it can no longer be approved.** The list, `instruction show`, a repeat of the write and the console all say so.
The client compares the instruction with the roster, so no row or rule changed. It reads the roster in the same call or before, never after: an instruction could be approved, and its key then revoked, between two reads.
The repeat keeps the rule `awaiting-approval`, because the console keeps a filed document only under that rule. `TestDualControl` failed before the change. The console's new words have no test.

It was hard to find that `trade.Instruction` is the row while `client.Instruction` is what users see, that a list prints a `Summary` made in a third place, and that the advice to approve comes from `cmd/tidewater/failure.go`.

**The gateway logs when a key stops signing, and when it signs again.** I first looked at the place where errors become HTTP answers. That would have missed `/readyz`, which gets only a boolean from `CanWrite`, and would have logged every failed write.
So the SDK reports each attempt through `Options.Signed`, and the gateway logs the changes. The test that pulls a SoftHSM token failed before the change. A failure that only a TLS handshake meets is not logged until a write or `/readyz` meets it too.

It was hard to find that the gateway's package never names an HSM, that its log is made in `cmd/tidewater`, and that the test is in `internal/lab/scenario`.

**A node that cannot vote says why, and then gives the steps from the safest to the riskiest.** The old messages said that it "counts only once a majority commits without it", and to "empty no other".
Tests on real processes check the words of two of the eight messages, and pass unchanged. I checked the other six only by reading.

It was hard to find what `ByMark` and `CutShort` mean. Their comments continue one sentence over three fields, and "cut short" means something else for a write. The table "When neither way is open" in the protocol made them clear.
