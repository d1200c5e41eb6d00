# An export blanked the only copy of lost entries, which its killed run had fetched

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An export was killed before it published. The nodes then lost 32 entries that it had fetched, and the members accepted that. The next run exited 0, and those entries were in no file any more.

**Cause.** A run records its progress only every million entries. `findGaps` took every lost range past that record for a gap without looking into the folder, and the writer renamed a blanked bundle over the whole one.

**Fix.** `unpublished.go` runs the same search as for published entries, down from the hashes that a node gives for the lost range. It reads whichever file has most of each bundle, also one that was never renamed.
What it proves is appended as if a node had sent it, so the certified root covers it. Apart from that, the writer sets aside as `damaged-bundle-*` any bundle with lost positions that has an entry which its replacement lacks.

**Wrong turns.** Recording progress more often only narrows the window. `adopt` would have written padded bundles under their final names, which tile clients cache for ever. The first version wrote through `files.Replace`, which does not read a file back.

**Elsewhere.** A run that failed inside a range that was lost later fell back to the published size, and went the same way. `mend` already kept what it replaces, and `publish` keeps the shorter files of a bundle with a gap.

**Test.** `TestAnExportKeepsLostEntriesThatAKilledRunHadFetched` and `TestAKilledRunsEntriesThatCannotBeProvedAreSetAside`, seen to fail on the old code.

**Cost.** None without a loss. If the run ended in the middle of one of the range's subtrees, nothing can prove that subtree. It is a gap, and its bytes stay.
