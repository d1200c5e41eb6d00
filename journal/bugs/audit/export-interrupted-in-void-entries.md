# An export that was interrupted in void entries blamed the nodes once

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** After a recovery, the next run exited 1 and said that the entries do not lead to the certified root. The run after that worked.

**Cause.** A run went on from `unfinished.json` without asking whether that tree is of the present history.

**Fix.** `furthest` asks the node for a consistency proof. If that fails, the run goes on from the published export.

**Elsewhere.** The published export is joined by such a proof already. The folder of `audit --resume` had [a like fault](audit4-stale-proof-calls-receipt-invalid.md).

**Test.** `TestAnExportThatWasInterruptedInVoidEntriesGoesOn`, seen to fail on the old code.

**Cost.** One more call after an interruption.
