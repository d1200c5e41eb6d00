# A line with "blank": false went to bearer

**Found by** an independent test of the bulk issue, by a model.

**Symptom.** With `--endorsee bank2`, the JSON line `{"file": "bill.json", "blank": false}` made a blank bill. So did `"straight": false` and `"endorsee": null`.

**Cause.** A line with any part of the title takes none from the flags. The document then decided, and one that named nobody was blank. Only manifests had a guard against that.

**Fix.** [No document makes a bill blank](lead4-free-text-title-goes-to-bearer.md), so the line is refused, and the manifests' own guard is gone. The message says that the flags do not apply to such a line.
We did not let the line fall back on the flag: `"endorsee": null` may mean that the flag's bank is not wanted.

**Test.** `TestALineThatNamesNobodyDoesNotTurnAnEndorseeIntoBearer`, seen to fail on 0.4.0.

**Cost.** A program that writes `false` or `null` for fields that it never set must put the party in each line.
