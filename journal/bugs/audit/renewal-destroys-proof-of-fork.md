# Renewing a receipt across a fork wrote over it

**Found by** an independent test of the operator's tools, by a model, on a ledger that was restored with its counters.

**How it showed.** `receipt POSITION --receipt r.json` exited 0, and the file then proved another entry. The only proof of the write, and of the fork, was gone.

**Cause.** Entries were compared only to protect a salt.

**Fix.** No command replaces a valid receipt of the same ledger and position with that of another entry. It keeps both, and reports the fork.

**Test.** `TestTheMonitorProvesAForkOfRealNodes`.

**What it left.** If the fork lay after the receipt's entry, a renewal still replaced the old certificate. That has [since been closed](../../checks/where-evidence-and-keys-are-let-go.md).

**Cost.** None.
