# An export that had lost gaps.json was never mended

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `export` exited 3 for ever, asking the nodes for entries that are lost. An export with a damaged anchor.json was not
mended either.

**Cause.** A missing gaps.json passed for "no gaps". A folder without a sound anchor passed for no export.

**Fix.** See [export-disowns-only-copy](export-disowns-only-copy.md). The anchor is made again from the `checkpoint` file, whose signatures are checked under
the node's lineage.

**Test.** `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy`, and the find's script.

**Cost.** None.
