# A disk whose log had lost its end passed a recovery in silence

**Found by** a model's reading of the code, and then shown on the programs of 0.4.0.

**How it showed.** The last frames of the only survivor's log were turned to zeros. Its owner signed with `--node`, and was told that the base held everything. It lacked three saved writes.

**Cause.** Such a log looks like a shorter one. A node learns otherwise from its platform counter, which the recovery did not read.

**Fix.** The counter's mark counts as a checkpoint of the node's folder, so a base that lacks it is a loss. With no counter, a log is in doubt if it is broken or
cut short where it would go on, or if the disk's packs or state reach further. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Tests.** `TestThePlatformCounterShowsThatALogHasLostItsEnd` and `TestALogThatItsNodeHasCutBackIsInDoubt` fail on the old code, as do the seeded mixes.

**Cost.** A node whose data was wiped now shows its loss at signing, and needs `--accept-loss`.

**Left.** Away from its counter, nothing tells a log that ends in zeros from an older copy, [so the plan objects to both](log-of-zeros-passes-for-older.md).
