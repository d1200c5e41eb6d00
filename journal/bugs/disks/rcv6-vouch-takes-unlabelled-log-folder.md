# An operator could vouch for another node's unlabelled log if the data folder had kept its label

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A node had lost its counter, and its `ledger` folder was replaced by a shorter one with no label. `node vouch --for disk` exited 0.

**Cause.** [The fix for unlabelled copies](vouch-takes-unlabelled-copy.md) let the data folder's label speak for the log.

**Fix.** A release that labels the data folder labels the log first. So a log with no label, in a folder with the node's own, is of an unknown node unless the counter knows its stamp.

**Test.** The last case of `TestALogStaysAnotherNodesUntilThisNodeHasStampedIt` failed on the old code.

**Cost.** A node that has lost both its counter and its log's label cannot be vouched for.
