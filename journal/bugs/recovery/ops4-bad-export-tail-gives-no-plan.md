# One flipped bit at the end of the only export made any recovery impossible

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** 150 of 151 writes were sound and certified, and no flag could end a base after them.

**Cause.** The replay had to reach the largest size that any source claimed.

**Fix.** The base ends at the last checkpoint before a hole that no source fills and no state passes. A damaged last write is a loss. Sound writes past the hole
must be given up by name, since one more copy would save them. A pool that gives nothing but the genesis is still refused. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Tests.** `TestWritesPastAHoleMustBeGivenUpByName` fails on the old code. A damaged last write [now needs `--give-up` too](damaged-last-write-passes-for-loss.md).

**Cost.** `recover plan` now exits 0 for a pool with a hole, and the refusal comes from `recover sign`.
