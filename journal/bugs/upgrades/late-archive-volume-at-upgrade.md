# At the first start on 0.3.0, a late archive volume behind a bind mount was taken for an empty disk

**Found by** an independent test of [the fix before it](empty-archive-volume-stalls-upgrade.md), on real processes, by a model.

**How it showed.** The node called its history damaged, and set out to fetch it all into the bare folder. No write was lost. 2 runs of 2.

**Cause.** That fix exempted the archive from the wait at an empty folder, whatever the ledger's age.

**Fix.** The archive is exempt only if an intact base begins at position 0 (`ledger.Young`). With no base the node waits, since nothing says that the folder should be empty.

**Limit.** After a kill, the base of a ledger whose log has never filled a file can still be at 0. The node then does not wait, but all its history is in its log.

**Tests.** `TestAnEmptyArchiveThat020ListedIsWaitedForUnlessTheLedgerIsYoung`. `TestABareFolderThatIsBoundInAVolumesPlaceIsWaitedFor` has its case for the archive back.
`TestAVolumeBehindALinkIsWaitedFor` now has a ledger of 40 entries, since an empty one has no archive to wait for.
A review feared an endless wait at a young ledger with one damaged base, or at a joiner. `TestAnArchiveThat020LeftWithoutEntriesIsNotWaitedFor` shows neither: one intact base is enough, and a snapshot leaves an index in the archive, as it does in 0.2.0.

**Cost.** Two small reads, at that one start.
