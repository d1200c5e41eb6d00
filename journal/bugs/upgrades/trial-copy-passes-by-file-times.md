# The old copy of a trial passed for current if the counters' file times were out of order

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** A node tried 0.3.0, went back to 0.1.0 and signed there. Its platform folder was moved with a plain `cp`, or its clock had been fast
during the trial. Started with a copy from the trial, it was trusted. A saved write was lost, and both receipts verified.

**Cause.** [The first fix](trial-copy-loses-writes.md) took the counter with the newer file for the one that advanced last.

**Fix.** Each write of the node's own counter notes the old counter's last advance, or that there is none (`judgeOrder` in `platform/released.go`). An old counter
that is further at the next start has advanced since. One that is not has not, even if a backup has put it back.

Release 0.2.0 wipes that note. If it wrote last beside a used counter of 0.1.0, no values show the order: it may have signed before 0.1.0 did or after,
and it leaves the same files. Then neither counter vouches, and the node needs a majority without it, or compares logs with every voter.

**What times still do.** In that one case a disk is turned away if its counter's file seems the older. Dropping that too was considered. But the comparison
is safe with only one wrong disk in a majority, so two copies from a trial of 0.2.0 would have lost a write even with right times. With wrong times the true
disk is turned away, as before, and counts once the others commit.

**Tests.** `TestNoFileTimeLetsACounterVouch` plays every order of up to three starts with either file dated ahead; the old code trusted an old copy in 109.
`TestAnOldCounterThatIsPutBackAfterTheUpgradeVouchesForNothing`. `TestOnlyOneCounterVouchesInEveryOrderOfReleases` demanded trust in the node's own disk also where
only times could give it. There it now demands doubt at worst. What it demands of old copies is unchanged.

**Cost.** 18 more bytes in the counter's page. A node that tried 0.2.0 and went back to 0.1.0 is in doubt at its upgrade.
