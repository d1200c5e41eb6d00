# A profile that had read a dropped fork was not warned unless a client was running

**Found by** a review of [an earlier fix](reader-of-dropped-fork-misled.md), by a model.

**How it showed.** A recovery chose the longer side of a fork. A profile had read the other side, and was closed while the order was installed. Nothing ever told it.

**Cause.** Only a client that took the order up while it ran asked the new nodes for its checkpoint. `recover install` cannot: no new node need run yet, and an order has too few roots to show a fork.

**Fix.** Every client with `Options.Recovered`, and so every command, asks at its start until the profile has had the answer once. `Close` waits up to 2 s for it if the nodes are answering, so a short command gives the warning too.

**Rejected.** `recover install` could call each session doubtful whose checkpoint the order does not list. That is nearly every session after any recovery, so the warning would say nothing.

**Test.** `TestAClosedSessionOnTheShorterSideOfAForkThatWasGivenUp` had the expected failure, which asked the offline judgement. It now demands one warning from the next client, and none for a session that was kept.

**Cost.** One receipt for each profile and recovery, and an empty file. The warning comes at the first connection, and not at the installation.
