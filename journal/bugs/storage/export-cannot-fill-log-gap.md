# A gap that every log shared could not be filled, though the entries were at hand

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The same committed write was damaged in every log. All nodes waited for their peers for good, though an export and each node's own archive had the entry. `node fill` said "no known hole" and exited 0.

**Cause.** `PatchLog` asked only peers, and `node fill` never looked at the gap.

**Fix.** `Patch` checks any entries against the log's own certificate. So a node now tries its archive's records past the base first, then peers, then a linked export. `node fill` patches every gap, or exits 3.

**Tests.** `TestAGapIsPatchedFromTheNodesOwnArchive` and `TestAGapThatNoPeerFillsIsPatchedFromAnExport`. Both failed before. It costs nothing.

**Limit.** One source must have the whole gap.
