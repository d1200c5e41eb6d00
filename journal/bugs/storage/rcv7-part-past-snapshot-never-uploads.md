# Under load, the short pack around a snapshot was never uploaded

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** 12,000 writes quickly followed an accepted loss. The node then reported a failing bucket for good, and a plan from four sound buckets had 59 of over 13,000 entries.

**Cause.** [An earlier fix](ops7-buckets-restore-nothing-past-loss.md) ended that pack 4,096 entries past the snapshot. A pack has whole bundles, so it grew longer than asked, and failed its own check of the root. In small tests the archive's end came first, and that is always a bundle's end.

**Fix.** The end is rounded up to a bundle.

**Looked at too.** The other bounds of such a pack are those of segments, holes and the archive, which are all whole bundles.

**Test.** `TestThePartPastASnapshotEndsWithABundle` failed on the old code. On real nodes the plan now has 6,063 entries. The later ones lie in a segment that is not full, which no bucket has yet.

**Cost.** None.
