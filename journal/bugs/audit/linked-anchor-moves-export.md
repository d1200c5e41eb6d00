# A symbolic link let an export's anchor be moved

**Found by** an independent test of [the fix for that anchor](monitor-moves-anchor-of-export.md), by a model.

**How it showed.** `anchor --out LINK` moved the anchor of the export to which the link led, and `audit` then exited 1.

**Cause.** The check looked at the link's folder, and the write followed the link.

**Fix.** The check follows it too.

**Test.** `TestAnAuditorFollowsALedgerThroughAChangeOfNodes`, seen to fail without the fix.

**Cost.** None.
