# A call that was cancelled before version 5 was saved once its bill had changed

**Found by** the author of [the fix for later filings](ctl5-old-gateway-saves-cancelled-presentation.md), a model.

**How it showed.** A certification or presentation is filed and cancelled under version 4. Its bill changes, and no approval is demanded any more. One key then saves the repeat of that call.

**Cause.** The repeat is another write, and only filings from version 5 on leave a row by which the rules know it. Clients of 0.5.0 looked for the earlier filing of every presentation, but for a certification only when they were about to file it.

**Fix.** On a ledger that began before version 5, the client also looks before it certifies, if its member has ever filed anything. Clients of 0.4.0, which never looked, can no longer write.

**Not chosen.** The design study had each node scan the old filings into an index, by which the leader would object. That also binds a program which builds its own writes. But it needs a scan at every start or a migration,
and a second source of such rows while version 4 is in force. Such a program names the bill's new version itself, and so asks for a new write.

**What remains** is the known issue `call-cancelled-before-version-5`: the voters do not stop such a program. `apply` cannot, since a write reads only rows that it can name, and an old filing's key is a hash over the versions of up to all its bills.
A leader could, but trying earlier versions has no bound, and a scan after each start would hold these writes up for as long as the member has instructions. It takes a stored index, with a migration of every data folder. That is not built.

**Cost.** On those ledgers a certification with a reference takes one more read, and the bill's history if the member has filings.

**Test.** `TestACallThatWasCancelledBeforeVersion5StaysSo`, on real nodes. Its raw writes are an expected failure.
