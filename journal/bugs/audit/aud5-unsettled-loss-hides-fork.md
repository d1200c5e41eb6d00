# A gap with too few votes hid a fork from the audit

**Found by** an independent test of [the fix for an honest loss with a leaver](audit4-honest-loss-with-leaver-called-fault.md), by a model. That fix caused it, so no release had it.

**How it showed.** `audit --anchor` exited 3 for a gap, though the anchor and the export proved a fork.

**Cause.** The audit ended at the gap's new "no verdict", before it had held the export to the anchor.

**Fix.** It finishes all checks, and a fault outweighs that doubt.

**Test.** The script `aud5-unsettled-loss-hides-fork`, which failed before the fix. CI runs it.

**Cost.** None.
