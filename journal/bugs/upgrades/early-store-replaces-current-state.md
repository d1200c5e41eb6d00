# An upgrade took the stale store of `node migrate`, and deleted the current state

**Found by** an independent test of the operator's tools, by a model. [The list of places that let a state go](../../checks/where-a-state-is-let-go.md) had turned it up too.

**How it showed.** `node migrate` ran ahead, more writes followed, and one of those was damaged in every archive. The first start on the new release removed the
state of 0.1.0, could not replay the early store up to it, and never opened.

**Cause.** `adoptEarly` asked how far behind the early store was, and not whether the entries between could be read.

**Fix.** The start replays the early store up to the old one's size first. If that fails for any reason, it discards the early store and migrates the old one.

**Test.** `TestAnEarlyStoreIsTakenOnlyOnceItHasCaughtUp` fails without the fix.

**Cost.** That start saves and opens the store once more. `node migrate` still cannot tell damage from the end of the archive, and exits 0. The start is then only slower.
