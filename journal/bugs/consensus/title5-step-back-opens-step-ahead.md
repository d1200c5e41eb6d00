# A step back of all clocks let the next step ahead count at once

**Found by** an independent test of [the fix for corrected clocks](title5-corrected-clocks-not-believed.md), by a model, minutes after that had landed. 0.4.0 believed such a step too.

**How it showed.** All clocks went a minute back, four minutes ahead, and then right. Ledger time stayed 237 s ahead.

**Cause.** A small step back is believed, so the clock then passed for one that had been slow.

**Fix.** Whether a clock was slow goes by the base of the present hour, which a step back does not move.

**Test.** `TestAStepBackOpensNoStepAhead`, which failed before the fix.

**Cost.** None.
