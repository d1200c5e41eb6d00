# Version 2 of the trade rules: one code for two versions, and successors

## The problem

Trying every order of events in small worlds showed a dozen results that the example tests had missed: a holder without the
title voided a bank's bill, one bill was paid for twice, a nominated bank overrode the issuer, and a leaver's documents were
stranded. The fixes change what `apply` saves, so they are a new version. Old entries must replay to the same state digest, and
a document begun under version 1 must be able to end under version 2.

## One code, with a question at each difference

A frozen copy of version 1 would be safest for replay, but would repeat most of the rules. So each of about twenty differences
asks `step.version1`. The risk is a slip that changes version 1. Against that, a test plays 300,000 seeded writes and hashes
which are saved, every row and every index row. Its digest was taken from the released rules, and matched at the first run.

Index rows are stored, and nothing rebuilds them at a vote. So the lists of a row that version 1 wrote must not change either.
Making a late drawing await only the issuer, for all rows, would have left index rows that nothing ever deletes. A drawing's row
therefore has a bit that its first event under version 2 sets. The same bit solves the count of open drawings: version 1 counts
an honoured drawing until it is settled, version 2 does not, and the credit's row cannot tell them apart. The drawing leaves the
count at its first new event, which the issuer can bring about itself by `reimburse` or `dispute`.

## Where a bill's payments are kept

| | for | against |
|---|---|---|
| in the bill's row (built) | no further read for any event; `show` has them | one more allocation for each later event of a paid bill; older clients cannot decode that row |
| in a row of their own (not built) | bill rows stay as they were | one more cold read for each bill of a presentation or honour, a new kind of row, and older clients still fail on drawings |

`go test ./trade -bench Apply`, three alternating runs on a machine with a load average near 50, so only the allocations are exact:

| | version 1, as released | version 2 |
|---|---|---|
| endorse an unpaid bill | 671–799 ns, 2 allocations | 788–954 ns, 2 |
| surrender a paid bill | 553–809 ns, 2 | 991–1,442 ns, 3 |
| honour with one bill | 1,832–2,042 ns, 8 | 2,999–4,464 ns, 10 |

The first honour passed each bill to a closure, which moved it to the heap: 672 bytes against 432 now.

## How a write names a leaver

The name could go in the request, in new ops, or in the payload. In the request it would change the signed format and every
verifier, and a duplicate is recognised by its body, so two different acts would look alike. New ops would double the table. So
it is an optional end of the payload, which no readable payload of version 1 has. An old verifier still accepts the receipt.

No document is rewritten, so the index keeps the leaver's name. The client merges the lists, at the cost of one read of the
roster for each page, and the node widens the feed's filter.

"The two count as one" only ever forbids. If it also allowed, say a surrender by the successor of a bill to the leaver's order,
a later vote could turn a refusal into a saved write. The successor transfers the bill to the leaver's name instead. For the
same reason a denial that rests on a succession is "not now". The explorer finds `"refused" is saved later` if it is made final.

## Smaller choices

- **Payment is checked at the honour too.** A vote can join two beneficiaries between the presentation and the honour. Without
  the second check the explorer pays one party twice.
- **An honour by another bank does not await the issuer.** A back office that never sends `reimburse` would see its list grow
  for ever, and a successor could never clear the item for its own honour.
- **A bank that confirms after a presentation is that drawing's confirmer at once.** Fixing the confirmer at the presentation
  is simpler, but lets a nominated bank override a confirmer's refusal.
- **An expiry that has passed is final only by the ledger's own time.** The next leader's clock may be behind this one's.
- **The workload** presented any customer's bill under a hot credit, and paid for some bills twice. Each member now has a main
  customer, who gets two thirds of its transfers and has the hot credit. A paid bill is not financed again.
- **The fault suite** issued some credits that expire within 50 ms, which may now be too late on arrival. It sets the expiry by
  an amendment.

## The explorer

Seventeen worlds with about 35,000 states run by default, in about 40 s of CPU. The first set took 100 s, most of it in three worlds
that are now under `-wide`. Of eight bugs planted in the new rules, it found all. The random twin had to be steered to reach
`already-paid` at all: 300,000 writes, even with bills sent toward beneficiaries, never presented a paid bill again.

It found no fault in the new rules, but three limits after a rise of version. All come from a surrender without the title, whose
later entries do not name the endorsee. They are in the manual, and the test fails if an excused result is missing there.

A wide run, of 700,000 states, raised one false alarm: a credit that only its payer could let end, where that payer was the
issuer's own successor. The law now counts the two as one party there too, and a small world keeps the case.

## What is left of version 1, and of a member that leaves

Version 1 lets any of a credit's banks honour any drawing, and only the first refuse it. It lets the nominated bank confirm unasked, a party reject an amendment that it has accepted, and the issuer
issue a credit that has expired or close one under a pending extension. Only the presenter withdraws, a credit ends only once its honoured drawings are settled, and a member that has left cannot be named, reissue, present or honour.

It also allows a surrender without the title, a new issue to another party than the one that surrendered, and a second payment for a bill. An audit accepts these, but the leader answers "not now" (`version-1-fault`).

Its rows record no payment and no refusing bank, so the leader reads those from the old entries, even after the vote.

- A bill is not presented or paid for while the leader lacks one of its entries (`busy`), or if two of its changes in a row are lost. It can still be transferred and surrendered.
- A bill that was paid for under version 1 cannot be replaced, and one with 64 such payments gets no more.
- If the issuer or the confirmer refused a drawing, or that cannot be read, no other bank may answer it.
- A bill that was surrendered without the title is issued again only to its owner, or to the same holder with the same owner.

| it may | it may not |
|---|---|
| transfer, endorse, release, return and surrender | pledge, add a note, certify, or write a record |
| offer a bill, say `paid`, and decline, retract or unwind an offer | take an offer, unless it holds the bill or has its title |
| get a bill whose offer it took before it left, or that is returned to it | |
| be named on a bill that it holds or has the title to | be named on any other bill, or in a new credit |
| answer a surrender, and issue a void bill again | issue a new bill or credit, or replace a bill |
| present as beneficiary, and honour as issuer or confirmer | present for another, or honour as the nominated bank |
| change its controls, and file, approve and cancel instructions | |
| answer an amendment, cancel, refuse, withdraw, settle, reimburse, dispute, keep and close | advise, confirm or amend |

- A reference that the leaver has used on a document gives the successor a conflict there, which in its own name is only "not now". Give a new write a new reference.
- For a leaver that is a beneficiary, the successor may also present a bill that it holds in its own name for the same customer. If the ledger began before version 5, the reference must then begin with `own-bill:`.
- The two count as one party. So a successor cannot honour what it presented for another, repay itself, dispute its own honour, or be paid for a bill that the leaver was paid for.
