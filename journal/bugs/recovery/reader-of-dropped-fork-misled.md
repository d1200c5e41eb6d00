# A reader of the side of a fork that a recovery gave up is told too little

**Found by** a review of an earlier fix, by a model.

**How it showed.** If that side was the longer, its cursor is told to undo from the base's end, though the fork began earlier. If it was the shorter, the cursor is refused rightly, but the session was not warned.

**Cause.** [`Era.Judge`](sdk4-cursor-misses-void-beside-tail.md) asks no node, and an order does not say where a fork began.

**Fixed for a running client on the shorter side.** After it has taken up the order, it asks the new nodes for a proof of the checkpoint that it had seen. If the roots differ, it calls `Options.Recovered` again.
That costs one receipt. The case "on a fork" of `TestACursorGoesOnOnlyIfItsEntriesAreKept` had pinned the silence, and now demands the warning.

**What stays open.** Each has an expected failure in `client/cursor_advice_test.go`.

- The longer side (`reader-of-dropped-fork-misled`). The profile's one root lies past the base, where an ordinary loss differs too. To keep the tree's edge, or older roots, would show only forks that began before the last of those.
  To undo from there in every case would burden each reader after any ordinary loss. I weighed these, and built none.
- A profile with no running client (`install-misses-dropped-fork`). `recover install` asks no node, and a profile needs no base. `recover sign` does tell a signer.
