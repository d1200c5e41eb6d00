# A reader of the side of a fork that a recovery gave up is told too little

**Found by** a review of an earlier fix, by a model.

**How it showed.** If that side was the longer, its cursor is told to undo from the base's end, though the fork began earlier. If it was the shorter, the cursor is refused rightly, but the session is not warned.

**Cause.** [`Era.Judge`](sdk4-cursor-misses-void-beside-tail.md) asks no node, and an order does not say where a fork began.

**Why it is open.** The longer side needs roots that the profile does not keep. To undo from position 1 instead would burden every reader after any ordinary loss. The shorter side needs a proof from a new node, and the session is told before one is in reach. Neither has been tried.

**Test.** `TestAReaderOfTheSideOfAForkThatWasGivenUp` is expected to fail.
