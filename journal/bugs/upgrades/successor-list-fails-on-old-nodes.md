# A successor got no list from nodes of 0.2.0 while anyone wrote

**Found by.** An independent test of the clients, by a model.

**How it showed.** 20 ms from the nodes, beside 500 unrelated writes a second, `list` exited 3 ten times in ten.

**Cause.** A regression. Such nodes give one index at a time, and a list counts only if all its indexes are of one size. They were asked for
in turn.

**Fix.** They are asked for at once.

**Test.** The find's script, and `TestASuccessorGetsItsListFromOldNodesWhileOthersWrite`. `TestAListIsExactlyTheStateAtItsPosition` holds the list to its position.

**Cost.** None. On a very busy ledger the answer can still be "not now" until the nodes are upgraded.

**Options and wrong turns.** Reading the leaver's index before and after would miss a bill that came and went between the two.
