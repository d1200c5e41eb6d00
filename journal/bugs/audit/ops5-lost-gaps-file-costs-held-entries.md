# Without gaps.json an export could not prove entries of which it had the only copy

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An export had a gap, and the nodes then lost the entries on both sides. Once `gaps.json` was gone, the entries that are the gap's sibling in the tree gave no receipt.

**Cause.** Only that file had the hash of a subtree that lies between two levels of tiles. [export-disowns-only-copy](export-disowns-only-copy.md) had left this open.

**Fix.** A tile now holds each such hash in the first place of its subtree, where it had a zero. A hash with only zeros after it can mean nothing else, so the search tries that reading too, and takes it only if it leads to a hash that is certain.

**Options.** A second copy of the file would have needed a rule for two that differ, and is likely to be deleted with the first. The tiles are checked and mended by every run anyway, which also gives an old export its hashes.

**Elsewhere.** `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy` harms each file in turn, and had an exception for this one. It has none now.

**Test.** That one and `TestTheTilesHaveTheHashesOfEveryGap`, seen to fail on the old code. `TestAnExportWithZerosForAGapOpensAndGainsItsHashes` covers the old form.

**Cost.** The next full run rewrites the tiles beside each gap of an old export, once.
