# A monitor moved the anchor of an export, which the audit then called invalid

**Found by** an independent test of the operator's tools, by a model, as a lead.

**How it showed.** After `monitor --out EXPORT`, `audit EXPORT` exited 1 until the next `export`.

**Cause.** Both keep an `anchor.json`, and the monitor moved it past the export's entries. `anchor --out EXPORT/anchor.json` could do the same.

**Fix.** Both refuse with status 2, at their start and before each write.

**Test.** Two steps in `TestAnAuditorFollowsALedgerThroughAChangeOfNodes`, which failed without the fix.

**Cost.** None.

**A lead that was not real.** `audit --resume` goes on from a folder that 0.2.0 made, also across the rise to version 3, with the report of a fresh audit. Release 0.2.0 also resumed after 0.3.0, under version 2.
