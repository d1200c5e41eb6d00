# One party could hold every connection, and its waiting calls cost the node at each commit

**Found by** a model that read the code, as leads.

**How it showed.** The calls of a closed connection kept their goroutines for their whole wait. The rest was plain from the code, and was not run before the fix.

**Cause.** Connections were given out in order of arrival. A call that waited for a position woke at every commit, and did not watch its connection.

**Fix.** On a full node, a newcomer takes the place of the newest connection of the party that has most. The present roster says whose a key is, so a revoked key
neither holds its member's connections nor uses its turns. Waiting calls are kept by size, wake only when that commits, and end with their connection.

**Tests.** `TestNoPartyKeepsAnotherFromConnecting`, `TestARevokedKeyHoldsNoneOfItsMembersConnections`, `TestACommitWakesOnlyTheCallsThatWaitForIt`,
`TestWhatCallsMayCostANode`, and "every connection" in `internal/lab/floods`.

**A first try** told an unknown key past its limit why it was turned away. That keeps its connection for a second, so it is closed at once, as before.

**Cost.** A party with more than an even share of a full node loses connections, and the SDK dials again.

**Left.** Connections that have not finished their handshake belong to no party. Whoever can reach the port can fill it with those, for 15 s each.
