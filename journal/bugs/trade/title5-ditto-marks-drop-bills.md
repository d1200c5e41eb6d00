# Ditto marks at the left of a manifest dropped every other bill

**Found by.** An independent test of the fix for sorted manifests, on the real programs, by a model.

**How it showed.** A column of the user's own held `"` for "as above". The issue exited 0, with bills missing from the ledger.

**Cause.** CSV reads all between two such marks as one cell. The earlier fix looked for a checksum only after the line end in that cell, where it is if the marks are to the right of the checksums.

**Fix.** A cell with a line end may hold no checksum anywhere. A cell that begins and ends with a separator or line end, and holds a separator, is refused too, since it stood between two lone marks.

**Where else.** The second rule covers lines that have no checksum, and two marks in one line, which moved the parties a column to the left. Marks between the number and the file gave one bill's number to the next one's file.

**Test.** Five new cases of `TestASlipInAManifestIsNamed`, which failed before the fix.

**Cost.** A note of several lines that quotes a checksum refuses the manifest, with the line's number.
