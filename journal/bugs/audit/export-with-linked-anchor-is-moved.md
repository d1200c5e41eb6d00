# The monitor moved an export's anchor, if that was a link

**Found by** an independent test of the auditor's tools, by a model.

**How it showed.** `monitor --out EXPORT` moved the anchor past the entries, and `audit` then exited 1 until the next export.

**Cause.** [Our fix for a link into an export](linked-anchor-moves-export.md) looked at a link's last target in place of its first name. Both can be an export's, and so can any between.

**Fix.** Every name on the way is checked, by the walk that already found `/dev/stdout`.

**Test.** `TestAnAuditorFollowsALedgerThroughAChangeOfNodes` failed before, and has a chain of two links. The tester's script passes.

**Cost.** None.
