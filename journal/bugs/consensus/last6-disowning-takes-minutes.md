# A liar's tail of many root entries holds an even set up long after the liar has gone (open)

**Found by** an independent test of [the bound on tails](core6-liar-long-tail-halts.md), by a model, with one changed node among real processes.

**How it showed.** Nobody was elected for about 1.15 s for each MiB of the rival tail. The bound allows about a minute, and by the code over three between regions.

**Cause.** A voter disowns 256 checkpoints in each round of questions, from the end. The bound counts bytes, and about 290,000 checkpoints fit.

**Why it is open.** No fix has been tried, for lack of time. The marks in a question could be spread over the whole tail.

**Test.** `TestWritesGoOnAfterALiarsManyRootEntries` is expected to fail.
