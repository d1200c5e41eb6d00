# A piped feed went on though its unmarked events lay on a dropped fork

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A feed had piped ten events of a fork's shorter side, and a recovery chose the longer. The feed was not refused, and its reader's late `feed done` skipped 10 of 20 kept writes. A cursor of 0.4.0 was told to undo too little.

**Cause.** The nodes were asked about a fork only for the cursor. The record of what had been handed out was judged by the order alone, which cannot show a fork. So was a cursor with no record.

**Fix.** The record gets the cursor's check, at the start and when a running feed takes up an order. Neither leaves its era until the nodes have answered. A reader with no record is told to undo all past its cursor, which comes again anyway.

**Tests.** `TestAPipeWhoseUnmarkedEventsLayOnADroppedFork` failed on the old code. `TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped` had pinned the advice that undid too little, and now demands the earlier position.

**Cost.** One receipt for each such feed and recovery.
