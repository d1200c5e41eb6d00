# A piped cursor that 0.4.0 ran last has no guard after a recovery

**Found by** an independent test of the fixes to recovery, by a model.

**How it shows.** A feed of 0.4.0 piped five events that were not marked as done, and a recovery made them void. This release took the cursor over and said nothing. The old reader's late `feed done` then skipped 2 of 10 new events.

**Cause.** 0.4.0 kept no record of what it had handed out, and a missing record counts as nothing handed out.

**It is open** (`old-pipes-mark-skips-new-events`), and no fix was built. How far the old feed got is stored nowhere. One could refuse every cursor from before a recovery that has no record.
But that includes each one that a person has written or restored, and no position would be known past which marks are safe again.

**Test.** `TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped` has the expected failure.
