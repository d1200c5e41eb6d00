# A late mark of a void event is taken once the new feed has passed its position

**Found by** a review of an earlier fix, by a model.

**How it showed.** A reader outlived its feed and a recovery, and ran `feed done`. The cursor moved past new events that had been handed out and not handled, so a crash would lose them.

**Cause.** [A mark is a bare position](sdk4-piped-cursor-voids-sound-events.md), so the old reader and the new one run the very same command.

**Why it is open.** A fix needs the era in each event and each mark, and so a change to every reader's script.

**Test.** `TestALateMarkOfAVoidEventThatTheNewFeedHasPassed` is expected to fail.
