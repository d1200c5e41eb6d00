# The rules of trade: rows, versions, and "refused" against "not now"

## One read and one write

`apply` runs on one goroutine of every node, and the measurements before building put a Pebble get and set at about 16 µs and
a row's share of the state digest at 1 µs in and 1 µs out. So the number of rows matters more than anything in the rules.

A duplicate must find the position that used its version, and a history must list every position. Options:

| | rows written for a transfer | finding a version |
|---|---|---|
| a row for each (document, version) | 2, and one stays for ever | 1 read |
| each row points at the entry before | 1 | linear in the history, through the ledger |
| positions in the document's row, spilling to pages of 16 | 1; 2 on every 16th event | 0 reads for most bills; else a binary search |

Only the third was built; the others lose on the count alone. A bill gets 4 to 10 events, so it normally never spills. Notes
use no version, so a page cannot be found by division; a test with whole pages of notes finds each of 3,000 versions in at most
11 reads.

Index rows are the remaining cost: a transfer deletes one and adds one. An index row must follow from a single state row, so
that a snapshot can rebuild it. That is why a drawing copies the names of the banks that may honour it, and why a bank that
confirms after a presentation does not see it as awaiting.

## Allocations

`go test ./trade -bench Apply`, with a transaction that stores nothing, on a busy shared 32-core EPYC:

| | a bill's event | honour of one bill | allocations, bytes for a bill |
|---|---|---|---|
| first version (d0670a6) | 413–513 ns | 1,338 ns | 4, about 464 |
| now | 270–351 ns | 916 ns | 2, about 96 |

I had assumed that scratch arrays passed to `slices.Concat` stay on the stack. `-gcflags=-m` showed that they did not. Three
appends to one `make` leave just the key and the row.

## When a denial is final

"Refused" promises that no later state could allow the bytes, and a client relies on that to stop worrying about copies in
flight. Deciding it rule by rule looked error-prone, until one observation made it nearly mechanical: if every change to a bill
uses up a version, a write that names the present version can never meet another state. So locking and unlocking by a drawing
raise the bill's version, and all of a bill's rules are final. What moves without a version (drawings, time, membership) is "not
now" unless it is one-way: the sum drawn only grows, and a drawing never returns to an earlier state. Fixing a credit's parties at
its issue made "not a party" final too, and lets any node filter a feed the same way at any time. The price is that an amendment
cannot change the nominated bank.

The random test replays old refusals against every later state, as well as comparing with a naive twin. Neither found a fault in
the rules in their first 150 sequences of 2,000 events.

## Drawings are numbered by their presenter

A counter in the credit would be friendlier, and the presentation's position needs no uniqueness check. But neither is known when
the write is signed, so the row could not be prefetched and a client could not repeat or pipeline. The SDK derives a number from the
write's reference.

## Rounding

Drawings and caps are both rounded down, since a sum of floors never exceeds the floor of the sum. Rounding to nearest fails on
sixths: six of 166,666,667 pass the cap. A drawing of zero billionths is allowed for the same reason.

## Every rule that can say "not now"

| rule | until |
|---|---|
| `future-version`, `not-found` | the document or drawing gets there |
| `unknown-member` | a vote admits it |
| `over-cap`, of an honour | an amendment raises the cap |
| `not-expired`, `open-drawings` | time passes, or the drawings end |
| `not-disputed` | the issuer disputes, or 14 days pass |
| `not-holder`, `wrong-bills` | the drawing's bills move, by an honour or a reimbursement |
| `not-party` | the bank confirms, or the member becomes a party to the bill |
| `wrong-state` | the drawing is honoured, and so can be settled or answered; or it is refused, and so can be returned; or the bank confirms; or the confirmer reimburses |
| `not-successor` | a vote makes the signer the successor. A write that the other rules would then refuse is refused at once. |
| `same-party`, `already-paid`, `conflict` | a vote names another successor, if only succession makes the two members one |
| `offered`, `offer-binds` | the offer lapses. **A write that you keep repeating is saved then.** |
| `not-permitted` | the write comes under a key that is allowed it |
| `awaiting-approval`, `instruction-cancelled` | a second key approves it, after a renewal if it was cancelled. Nodes say `needs-approval`, and the client then files the write. |
| `other-approval` | do not wait: the write is saved, with another approval than this copy has. Only `Write` and `Submit` pass this on, and the other calls fetch the receipt. |
| `apply-version`, `unknown-op` | a vote puts a later version in force |
| `version-1-fault` | do not wait: no leader will save it |
| `clocks-disagree` | the signer's clock and the voters' agree on the deadline |
| `past-expiry`, `offer-lapsed` | do not wait: the time has passed. Only a vote that undoes a leap lifts it, or a new leader in the same moment. To end an offer for good, decline or retract it. A deadline that passed before version 6 or a recovery refuses. |

Every other rule refuses. `same-key` and `filer-revoked` refuse only the approval of one version of an instruction, and a renewal makes a new version.

Clients round drawings and caps down to a billionth, so drawings that add up to the exact amount always fit. Each can hide under one cent on a credit of 10 million. A cap of less than a billionth is refused.

An honour is marked `waived` if that bank had itself refused, or if the issuer honours after any refusal.
