# A write was signed 50 s after its token had been removed

**Found by** an independent test of the clients, by a model.

**How it showed.** A transfer's headers came before the token's removal, and its body after. It got 200.

The cause, the fix, the test and the cost are those of [the removed token's stream](sdk4-removed-token-streams-on.md). The find's script and its control hold now.
