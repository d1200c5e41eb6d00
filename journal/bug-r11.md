# A bill that was paid for under version 1 could be paid for again

**Found by** the project's own test that tries every order of events, which excused it.

**Cause.** Version 1 wrote no payment into a bill's row, and version 2 goes by that row.

**Fix.** On a ledger that began under version 1, the leader reads a bill's entries of that time before it lets the bill be presented or paid for, and says "not now" to what version 2 would refuse had it known.
It reads them before the request's turn. If it lacks one, it says "busy". While version 1 is in force it also declines a surrender without the title, and a new issue to another party.

**Tests.** `TestABillThatWasPaidForUnderVersion1IsNotPaidForAgain`, `TestAPaymentInTheSameRequestCounts`, `TestALeaderThatCannotReadABillsPastDoesNotGuess`, `TestUnderVersion1NoBillIsTakenFromItsOwner`.

**Cost.** On such ledgers, a read of each earlier change of a presented bill, up to 20,000 for one request, and one scan of the proposals for each start that leads. A leader with a hole in that history holds up those bills.
The answer is "not now", since a leader of 0.2.0 would save the write.

**Why not in version 3.** No row leads from a bill to its drawings, so `apply` would have had to go through every drawing in the one entry that raises the version. So followers and audits do not check this.

**Left.** A payment whose entry is in an accepted loss is not seen. A refusal under version 1 binds no other bank, since the row does not say whose it was; the bank can refuse again.
A bill that was already surrendered without the title can be issued again to anyone, since the carrier must be able to return it to its owner.
