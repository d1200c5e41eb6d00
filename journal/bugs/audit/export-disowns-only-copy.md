# An export gave up lost entries of which it held the only copy

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** After one flipped bit in a far tile of hashes, `export` widened a gap over sound entries, and exited 0.

**Cause.** `findGaps` went by gaps.json, or if anything was damaged, by the first entry of each lost range. `mend` could repair a bundle's
hashes only from a node.

**Fix.** `salvage.go` works out what the folder can prove. It starts from the hashes of the lost range, which the root or a node vouches
for, and goes down, taking each half from a tile, from the gaps or from the entries. Only what no source proves is a gap. `mend` keeps the
folder's lost entries, and copies a bundle aside before it replaces one that may hold more. A new gap is named in the output, and closes if
the bytes come back.

**Test.** `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy` removes and flips every file but the bundles.
`TestAnExportGivesUpOnlyTheLostEntryThatIsDamaged` flips entries. The find's script passes. The tests' node used to give receipts inside a
loss, which hid these bugs, and now refuses.

**Cost.** A checking export reads the lost ranges that it holds twice.

**What it left.** Only gaps.json had a gap's hashes: see [ops5-lost-gaps-file-costs-held-entries](ops5-lost-gaps-file-costs-held-entries.md).

**Options and wrong turns.** The first design wrote gaps.json last, as before. A kill after the tiles were replaced would then have lost the
new gap's hashes, so it is written first when a gap grows.
