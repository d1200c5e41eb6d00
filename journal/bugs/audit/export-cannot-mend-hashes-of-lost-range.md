# A flipped hash beside a lost range stopped an export for good

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `export` exited 3, asking the nodes for a bundle that only the folder had.

**Cause.** `mendBundle` fetched the whole bundle whenever it differed from its tile.

**Fix.** See [export-disowns-only-copy](export-disowns-only-copy.md).

**Test.** `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy`, and the find's script.

**Cost.** None.
