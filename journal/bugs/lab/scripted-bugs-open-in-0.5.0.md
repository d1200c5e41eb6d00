# Eleven bugs have their scripts as expected failures, and no fix yet (open)

**Found by** independent tests of 0.4.0, by models. Each script is its tester's own, and `scripts/known-issues NAME` runs it. No fix has been tried.

| bug | cause, as the tester read it |
|---|---|
| `lead4-old-enlistments-halt-ledger` | It has [its own page](../consensus/lead4-old-enlistments-halt-ledger.md). |
