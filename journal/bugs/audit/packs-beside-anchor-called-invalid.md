# A folder of packs failed its audit if it held an anchor.json

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** `audit` exited 1 for a missing `checkpoint` file.

**Cause.** It took any folder with an anchor for an export.

**Fix.** It asks `HoldsExport`, which goes by the tiles and `verifiers`.

**Elsewhere.** `monitor` and `anchor` ask the same function. `--ledger` gives no verdict on such a folder.

**Test.** `TestPacksBesideAnAnchorAreStillPacks`, seen to fail on the old code.

**Cost.** None.
