# A call that was cancelled before version 5 was saved once its bill had changed

**Found by** the author of [the fix for later filings](ctl5-old-gateway-saves-cancelled-presentation.md), a model.

**How it showed.** A certification or presentation is filed and cancelled under version 4. Its bill changes, and no approval is demanded any more. One key then saves the repeat of that call.

**Cause.** The repeat is another write, and only filings from version 5 on leave a row by which the rules know it. Clients of 0.5.0 looked for the earlier filing of every presentation, but for a certification only when they were about to file it.

**Fix.** On a ledger that began before version 5, the client also looks before it certifies, if its member has ever filed anything. Clients of 0.4.0, which never looked, can no longer write.

**Second fix: the leader objects.** A program that built its own writes was still not stopped. `apply` cannot do it, since a write reads only rows that it can name, and an old filing's key is a hash over the versions of up to all its bills.
But an instruction's row holds the filed write, and is never deleted. So at a member's first presentation or certification by one key, the leader reads that member's instructions, and keeps in memory the calls of those that are not approved.
Every node also notes the old filings that it applies, which covers those not yet committed, and a ledger that is still under version 4. This needs no stored index, migration or vote.

**Not chosen.**
- A mark that says "I have looked for an earlier filing". It would turn down every presentation by clients of 0.5.0, and a program could set it without looking. The leader would still have to find out who had filed anything.
- Trying earlier versions of the bills, which has no bound.
- A stored index. It would spare the reading after a restart, but needs a migration of every data folder.

**Cost.** On those ledgers a certification with a reference takes one more read, and the bill's history if the member has filings.
A node that leads reads each member's instructions once after its start. It does so in turns, so other writes go on, but that member's presentations and certifications wait. That wait has not been measured.
A filing that was truncated stays noted until a restart, so its call needs an approval at that node. A preview does not know of the objection, and a leader of 0.5.0 does not make it.

**Tests.** `TestACallThatWasCancelledBeforeVersion5StaysSo`, on real nodes, whose raw writes were an expected failure, and `TestALeaderKnowsTheCallsThatWereFiledBeforeVersion5`.
