# A loss of history spread to later writes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** All nodes lost their archive at about 300 entries, and the members accepted that. After a restart, or some load, no node could prove entries 288 to 511 either.

**Cause.** The hashes on the tree's edge that cover the hole were left only in the base and the window. They counted as known, so nothing wrote them to the index, and both then moved on.

**Fix.** Before each base, `keepEdge` stores the window's edge wherever it covers a hole. The window cannot pass a base, so none is missed when the loss is found at a start. An index that is
removed while there are holes brings the next base forward.

**Test.** `TestALossDoesNotSpreadToLaterEntries`, which failed before.

**Cost.** While a node has holes, each base writes and syncs a few more index files.
