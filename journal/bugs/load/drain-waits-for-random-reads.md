# After a power cut on a large ledger, the backlog waited for random reads (partly fixed)

**Found by** [the soak of 0.6.0](../../checks/soak-of-0.6.0.md), in which the last waiting write took up to 4.9 s.

**Cause.** A start filled the row cache for half a second, which on a large store reached only a part of the keys. Each other write took a random read at every voter, and the disks give too few of those.

**Fix.** A start reads the live rows in order into the page cache. [The decision](../../decisions/drain-on-a-large-ledger.md) has the trace and every run.

**Test.** `TestAFewReadsAtTheStartSpareABacklogAllOfItsOwn` counts the reads that a page cache would pass on to the disk. It fails without the preloading.

**Left.** A starved leader, or more live rows than `cache_bytes`, still make a drain late. That is the known issue `peak-backlog`.
