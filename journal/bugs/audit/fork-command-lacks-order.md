# The command that checks a fork did not work after a recovery

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** The printed command exited 2, for want of the recovery order.

**Cause.** Its flags were a constant.

**Fix.** `trustFlags` adds `--order` and the fingerprint of the newest order in the evidence.

**Elsewhere.** `blame` printed the same flags, and uses it too.

**Test.** `TestThePrintedCommandProvesAForkAfterARecovery`, seen to fail on the old code.

**Cost.** None.
