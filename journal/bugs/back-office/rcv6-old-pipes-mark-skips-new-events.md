# A piped cursor that 0.4.0 had run last had no guard after a recovery

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A feed of 0.4.0 piped five events that were not marked as done, and a recovery made them void. This release took the cursor over and said nothing. The old reader's late `feed done` then skipped 2 of 10 new events.

**Cause.** 0.4.0 kept no record of what it had handed out, and a missing record counted as nothing handed out.

**Fix.** A missing record is unknown. A feed that finds a cursor from before a recovery without one writes a file that ends in `.unknown`, before anything moves the cursor. While that file is there, no mark moves the cursor.
A piped feed with such a cursor is refused, and the error says from which position to undo, and with which cursor to go on. Feeds that move their own cursors are not held up.

**A first attempt** refused the feed for as long as the file was there. That left no way on by a cursor, which every other such refusal has.

**Rejected.** The profile's session could stand in for the record. But a killed feed may not have stored it, and the cursor may have been used with another profile.

**Test.** `TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped` had the expected failure, and now demands the refusal too.

**Cost.** One step by hand after a recovery, also for a piped cursor that a person has written or restored.
