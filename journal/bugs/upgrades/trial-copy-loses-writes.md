# After a return to 0.1.0, an old copy passed for current

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** A node tried 0.2.0, went back to 0.1.0 and signed there. Started on 0.2.0 with a copy from the trial, it was trusted, helped to
commit without a saved write, and the ledger forked.

**Cause.** The node had two counters. The newer release read that of 0.1.0 only while its own had never advanced, so its own went on vouching
for the trial's disk. The same mistake ran the other way: the old counter was removed only if it had fitted the disk, with no sync and no
look at the error. After an upgrade on an emptied disk, 0.1.0 would trust a backup.

**Fix.** `platform/released.go` reads the old counter at every start, and only the counter that advanced last vouches. A counter is known to be
that if its last start advanced it and its file is the newer. If neither is, a disk that fits either is only in doubt, and the node compares logs with every
voter. The finding is kept in the spare room of the counter's page. 0.2.0 clears that at each write, and it names the old counter's value, so
it lapses as soon as either earlier release runs. The old counter is removed durably before any signature leaves, or the node stops.
That removal is safe: it comes after the disk's new stamp and the new counter are both synced.

The files' times proved unfit for this, and [the counters' values now decide](trial-copy-passes-by-file-times.md).

**Tests.** `TestOnlyOneCounterVouchesInEveryOrderOfReleases` plays all 4,681 orders of up to four starts of three releases against the counters, and offers
every earlier copy. `TestEveryOrderOfAnUpgrade` plays 80 orders of vote, start, kill, going back and restoring on the real programs, from 0.1.0, from
0.1.0 after a trial of 0.2.0, and from 0.2.0; three of each by default.

**Cost.** 38 bytes in the counter's page, which 0.2.0 ignores. After an earlier release has made a start that signed nothing beside two used counters, the
node needs a majority without it, or every voter. The comparison is safe with one wrong disk in a majority, and not with two. In a ledger that began under 0.1.0, a node now
also removes the old counter of a namesake that shares its platform folder, since it cannot tell that from its own. Ledgers that began later ignore it.

**What did not work.** Making 0.1.0 refuse to start would have ended a minority's way back. Resetting the new counter would distrust a true disk that 0.2.0 had
stamped just before a kill. The first version took only a genesis of version 1 for one of 0.1.0, but that release writes no version at all. Every test of the
counter passed, and the first upgrade of real nodes stopped with three old disks.
