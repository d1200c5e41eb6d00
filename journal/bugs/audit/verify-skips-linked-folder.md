# `verify FOLDER` skipped a linked folder in silence

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** It said that all receipts were valid, and had not read those behind a link.

**Cause.** `fs.WalkDir` does not follow links.

**Fix.** `jsonFilesUnder` follows them, visits each folder once, and fails on a link that leads nowhere.

**Test.** `TestWhatAnExportCannotTellIsNoVerdict`.

**Cost.** None.
