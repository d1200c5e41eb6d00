# One stale node inside a loss stopped the monitor from checking any other

**Found by.** A reading of the code, and then an independent test of the operator's tools, both by models.

**How it showed.** Every current node was "not checked", and the anchor never moved.

**Cause.** The newest node had to prove that it extends every other. A proof from inside a lost range cannot be made, and the failure was
laid on the newest node.

**Fix.** If the older checkpoint lies in an accepted loss, that is the older node's trouble, and the round goes on.

**Test.** `TestAStaleNodeInsideALossDoesNotStopTheMonitor`, and the find's script.

**Cost.** None.
