# An export mended no lost bundle on a disk that was nine tenths full

**Found by** an independent test of [the fix for an export that filled the disk](sto6-export-fills-the-disk.md), by a model. That fix caused it, so no release had it.

**How it showed.** With 119 MiB free, a node with `keep_bytes` refused 32 entries that every node had lost.

**Cause.** The guard took any hole in a full pack for old history that the disk is not meant for.

**Fix.** It leaves alone a pack of which the node has three quarters.

**Test.** `TestAnExportMendsABundleOnADiskThatIsNearlyFull`, which fails on the old code. The script and its control hold.

**Cost.** None.
