# An export ignored lost entries in a bundle of another size, and could delete them

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** A backup brought back a partial bundle. The next run kept its gap, and a later one could remove the file.

**Cause.** Only the bundle's file for the present size was read. `publish` removed the partial ones once a bundle was full.

**Fix.** `adopt` tries every file of the bundle against the certain hashes of what is lacking. No partial bundle is removed beside a gap.

**Test.** `TestAnExportTakesLostEntriesFromABundleOfAnotherSize`.

**Cost.** None. A file that covers only a part of one of the gap's subtrees proves nothing, and is kept.
