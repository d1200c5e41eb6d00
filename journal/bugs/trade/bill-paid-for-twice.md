# A bill that was paid for under version 1 could be paid for again

**Found by** the project's own test that tries every order of events, which excused it.

**Cause.** Version 1 wrote no payment into a bill's row, and version 2 goes by that row.

**Fix.** On a ledger that began under version 1, the leader reads a bill's entries of that time before it lets the bill be presented or paid for, and says "not now" to what version 2 would refuse had it known.
It reads them before the request's turn. If it lacks one, it says "busy". While version 1 is in force it also declines a surrender without the title, and a new issue to another party.

**Tests.** `TestABillThatWasPaidForUnderVersion1IsNotPaidForAgain`, `TestAPaymentInTheSameRequestCounts`, `TestALeaderThatCannotReadABillsPastDoesNotGuess`, `TestUnderVersion1NoBillIsTakenFromItsOwner`.

**Cost.** On such ledgers, a read of each earlier change of a presented bill, up to 20,000 for one request, and one scan of the proposals for each start that leads. A leader with a hole in that history holds up those bills.
The answer is "not now", since a leader of 0.2.0 would save the write.

**Why not in version 3.** No row leads from a bill to its drawings, so `apply` would have had to go through every drawing in the one entry that raises the version. So followers and audits do not check this.

**Two more of the kind.** After the vote, the leader reads who refused a drawing under version 1, in at most 256 of its credit's entries, and holds the other bank to it
(`TestARefusalUnderVersion1BindsAsALaterOneDoes`). It also lets a bill that was surrendered without the title be issued again only to its owner, or to the same holder with the same owner
(`TestABillThatWasSurrenderedWithoutItsTitleStaysItsOwners`).

**In an accepted loss.** At first a lost entry counted as no payment, so that bill could be paid for again. Now not knowing holds the bill. A payment comes straight after its presentation, so one lost change hides nothing:
either the change before it is no presentation, or it names a drawing whose row says whether it was honoured. Two lost changes in a row, other than the issue, may be both. The leader then says "not now" to every presentation
and honour of that bill, until the entries are found. `TestAPaymentOfVersion1InAnAcceptedLoss` tries every set of lost entries, with and without a payment.

That costs such a bill its use under credits, perhaps for good, though it may never have been paid for. It can still be transferred and surrendered. A scan of every drawing would be exact, but takes a new index on the leader.

**Without the fix for an accepted loss.** A review by another model took it out, and then each of its two rules. `TestAPaymentOfVersion1InAnAcceptedLoss` failed each time.
