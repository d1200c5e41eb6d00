# Bulk issued a broken upload that held a number of its own

**Found by** an independent test of the fixes for bulk issue, by a model.

**How it showed.** `A1.json.filepart` was issued as A1, and the corrected document beside it was refused.

**Cause.** So that a saved bill gives its receipt, we had moved two endings from the names that are skipped to those that give no number. That list does not apply to a file with its own number.

**Fix.** Such a file is objected to whatever it holds, and claims no number.

**Test.** `TestAnUnfinishedUploadIsNoBillAndKeepsNoNumber` failed before, and the tester's script passes.

**Cost.** None.
