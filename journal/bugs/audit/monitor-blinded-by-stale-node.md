# One stale node inside a loss stopped the monitor from checking any other

**Found by.** A reading of the code, and then an independent test of the operator's tools, both by models.

**How it showed.** Every voter was "not checked", and the monitor pinned the stale node's checkpoint. A new export exited 1.

**Cause.** The newest node had to prove that it extends every other. No proof can begin inside a lost range, and the failure was laid on the
newest node. The export counted the stale node's entries as held, and took missing hashes for zero.

**Fix.** If no node that is ahead can give the proof, that is the older node's trouble, and the round goes on. For the export, see
[export-stuck-beside-retiree](export-stuck-beside-retiree.md). `proveGap` fails if a hash is missing.

**Test.** `TestAStaleNodeInsideALossDoesNotStopTheMonitor`, and the find's script, also with `--export`.

**Cost.** While such a node runs, a round takes up to 6 s longer.

**Options and wrong turns.** The first fix excused a checkpoint that lies in what `Lost` returns. It passed its unit test and failed on real
nodes, because `Lost` left out what the stale node itself held. Excusing every failed proof would let one node that withholds proofs stop
the comparison of all others.
