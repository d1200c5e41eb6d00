# Receipts just after a gap were called invalid

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `verify --ledger` exited 1 for writes whose request begins in a gap.

**Cause.** The failure to look up the key's number became the verdict.

**Fix.** The key is left unknown.

**Test.** `TestAReceiptBesideAGapIsValid`, and the find's script.

**Cost.** None.
