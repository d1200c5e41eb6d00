# `node fill` reported success for a node whose log was missing

**Found by** an independent test of the operator's tools, by a model, as a lead.

**How it showed.** It said "The node has no known hole: start it", and exited 0. Starting it beside a leader ends the chance to put the log back.

**Cause.** It looked only at holes and gaps.

**Fix.** It fills what it can, says that the log is missing and what to do, and exits 3. Its JSON has `log_lost`.

**Test.** A step in `TestFillFindsDamageThatTheNodeHadNotMet`, which failed without the fix.

**Cost.** None.
