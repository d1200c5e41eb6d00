# Deep in an order's tail, an export neither exposed a false receipt nor confirmed a true one

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** With a new anchor and the whole ledger, `verify` exited 2 for both. `tidewater receipt` then called the true one given up.

**Cause.** [The fix that withholds a verdict there](kept-receipt-deep-in-tail.md) returned before any evidence was used.

**Fix.** `Trust.VerifyIn` asks the present history first. `verify` gives it the export, which settles both cases, or a later anchor with its proof, which confirms a true receipt. `receipt` still keeps the old file aside, and says that the order could not judge it.

**Tests.** `TestThePresentHistorySettlesAReceiptDeepInATail` and `TestEvidenceSettlesAReceiptThatTheOrderHadNoRoomFor`. They call new code, so only the tester's script has been seen to fail on the old.

**Cost.** None. The web page and dossiers still give no verdict on such a receipt.
