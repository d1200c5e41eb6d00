# Damage to the log and the bases was found only at a start

**Found by** earlier reviews of the storage, by models, and recorded as a known limit. It was not seen to lose data by itself.

**Cause.** Nothing read the log or the bases while the node ran, so damage showed only when memory no longer had their contents. History whose sync had failed stayed hidden in the cache.

**Fix.** Each inspection, twice a second, reads both bases, the first and last frame of each log file and 256 KiB of other frames past the page cache. So does `Close`, for all that is left of the log.
What fails is written again in place from memory, with no restart. A frame that a truncation is erasing looks damaged too, so the repair looks again with the sync goroutine kept out.
For the archive see [clean-stop-drops-logged-entries](clean-stop-drops-logged-entries.md) and [failed-base-sync-then-power-cut](failed-base-sync-then-power-cut.md).

**Tests.** `TestDecayOfTheLogAndTheBaseIsMendedWhileTheyAreOpen`, which failed before, and `TestACheckBesideWritesBringsNoDiscardedFrameBack`, which guards the repair.

**Cost.** Up to about 0.5 MiB a second of reads. A repair holds up the log's writes while it reads and mends the log.

**Left.** Older history that decays is still found only by a reader or the scrub, which covers 180 GB a day. The files of `state/` are not part of this fix.
