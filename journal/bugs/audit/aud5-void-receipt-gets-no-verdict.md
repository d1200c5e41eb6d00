# A void receipt gets no verdict beside a void anchor or export (open)

**Found by** an independent test of [the fix for stale proofs](audit4-stale-proof-calls-receipt-invalid.md), by a model. That fix caused it.

**How it shows.** With the order, `verify` exits 2 for a void receipt if `--anchor` or `--ledger` is void too, and 1 without them.

**Cause.** `newVerification` gives up on the anchor before it reads the receipt.

**No fix has been tried.** We kept the earlier fix, since the old code called true receipts invalid there. The script of this name is expected to fail.
