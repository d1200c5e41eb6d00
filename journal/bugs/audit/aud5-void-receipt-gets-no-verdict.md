# A void receipt got no verdict beside a void anchor or export

**Found by** an independent test of [the fix for stale proofs](audit4-stale-proof-calls-receipt-invalid.md), by a model. That fix caused it.

**How it showed.** With the order, `verify` exited 2 for a void receipt if `--anchor` or `--ledger` was void too, and 1 without them.

**Cause.** `newVerification` gave up on the anchor before it read the receipt.

**Fix.** The order alone shows a receipt to be void, so that check now comes first. Any other receipt still gets no verdict. Dossiers and folders go through the same check.

**Test.** `TestBesideAVoidAnchorOnlyAVoidReceiptGetsAVerdict` fails on the old code.

**Cost.** None.
