# A reviewed refusal named a position before what it cited

Found in an independent test, by a model. No release had it.

**How it showed.** A conflict at position 6226 cited entry 6234. Under faults, 1 to 5 in 1,000 denials named a rule that did not hold at their position.
The write was already refused there, by another rule, so no outcome was wrong.

**Cause.** An entry node reviews a refusal against its own state, which is later than the one that the leader judged. It told the rule that it found there,
in a reply that names the leader's position.

**Fix.** A node that finds another rule in another state says that the write was cut short, and the SDK sends it again. The reply has one position
for all its writes, and a "not now" beside the refusal needs the leader's, so the position could not be moved instead.

The first fix covered only later states. A later run had one refusal from a node that trailed, with a rule that no longer held at the position.

The second fix compared the node's size with the size that the batch had met. A reader of the code saw that this leaves out the batch's own earlier writes.
A node that stood exactly before the batch, and answered from an excerpt, replaced a true conflict with one of those writes by the rule of its older state.
The node now compares its size with the size that this very write met.

**Test.** `TestNoRuleOfAnotherStateIsToldUnderTheVerdictsPosition`.

**Cost.** Those few refusals take a second round trip. A leader that names a false rule for a write that is truly refused can now keep it "not now" on a busy ledger, as it can any write.

**Later.** That second trip also held back the writes that followed on busy keys, and so [lengthened failovers](../../decisions/failover-of-twelve.md). A later conflict is now told at once, with a position of its own.

**It came back with that change,** in 7 of 20,916 refusals of an independent record. The first node refused by one rule, and two other nodes then agreed on a conflict.
The SDK took their rule, but the size of their replies in place of the conflict's own position. So the session did not cover the winning entry either, and a stale read could have missed it.
The SDK now takes the lower of the two nodes' positions, which one liar cannot raise. The test is `TestAConflictThatOnlyLaterNodesFindNamesTheirPosition`.
The first form of this fix forgot that a trusted node settles the matter alone, with a reply of its own. It made the bug twenty times as frequent, as the next run showed.

**The leader had a like fault with time.** A `paid` on an offer that nobody had taken was refused as `offer-lapsed`, although only the leader's clock had passed the lapse. That showed once.
The leader had checked that the write was refused at ledger time too, but kept the later rule. It now gives the refusal of ledger time. The test is `TestARefusalNamesNoLapseThatOnlyTheLeadersClockHasPassed`.
