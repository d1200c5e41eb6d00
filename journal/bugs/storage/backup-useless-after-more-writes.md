# An export that held every lost entry could not restore them

**Found by** an independent test of the operator's tools, by a model. `node fill` filled in nothing, and said that the export ended too early.

**Cause.** One is that of [loss-spreads-to-later-writes](loss-spreads-to-later-writes.md). The other: a node that has lost an index with its entries may know its root at no size that the export reaches, and
it asked only peers for the missing hashes.

**Fix.** `FillFrom` first offers the export's hashes to `LearnHashes`, which keeps those that lead to the node's own tree.

**Test.** `TestAnExportThatEndsSoonAfterALostFileFillsIt`, which failed before. It costs nothing.
