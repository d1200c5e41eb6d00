# Bulk issue made a second bill of a JSON file that had been saved anew

**Found by** an independent test of the clients, by a model.

**How it showed.** `A1.json` and `A1 - Kopie.json`, the same with other line ends, became two live bills with one checksum.

**Cause.** [The search for copies](bulk-issues-copies.md) read only files of equal size, to save time. But the checksum of JSON is that of its canonical form.

**Fix.** It reads every file.

**Test.** `TestJSONThatIsSavedAnewIsACopy`.

**Cost.** With `--number-from-name` each file is read twice.

**Without the fix.** A review by another model took it out, and the test failed. No test noticed if only JSON of the same size could be the copy of a file that cannot be opened. `TestJSONOfAnySizeMayBeTheCopyOfAFileThatCannotBeOpened` now does.
