# A reader of the side of a fork that a recovery gave up is told too little

**Found by** a review of an earlier fix, by a model.

**How it showed.** If that side was the longer, its cursor is told to undo from the base's end, though the fork began earlier. If it was the shorter, the cursor is refused rightly, but the session was not warned.

**Cause.** [`Era.Judge`](sdk4-cursor-misses-void-beside-tail.md) asks no node, and an order does not say where a fork began.

**Fixed for a running client on the shorter side.** After it has taken up the order, it asks the new nodes for a proof of the checkpoint that it had seen. If the roots differ, it calls `Options.Recovered` again.
That costs one receipt. The case "on a fork" of `TestACursorGoesOnOnlyIfItsEntriesAreKept` had pinned the silence, and now demands the warning.

A profile with no running client [is told at its next connection](install-misses-dropped-fork.md).

**What stays open** is the longer side (`reader-of-dropped-fork-misled`), with its expected failure in `client/cursor_advice_test.go`.
The profile's one root lies past the base, where an ordinary loss differs too, and no node has the entries that would tie it to the base. So nothing that is stored tells the two cases apart.

**A failed attempt.** I made the client answer "cannot tell" for every such root. That ended the expected failure, but each reader past the base of an ordinary recovery was then told to undo its whole history.
Two tests of the ordinary case failed for that, and I took it out. Older roots in the profile would help only a reader that had seen one between the fork and the base's end. I did not build that.
