# A list was not the state at its position

Found by an independent test of the SDK, by a model.

**How it showed.** In plain use, 11 to 24% of lists lacked a bill that was held at the position that they named.

**Cause.** The client read the roster, each index and the rows with separate calls, and named the last position.

**Fix.** A new call, List, reads all three from one view at the node. Against a node of 0.2.0 the client still reads in parts, names the
position of the index, and starts again if a row or the successions changed since.

**Test.** `TestAListIsExactlyTheStateAtItsPosition` moves bills between a client's calls, for both kinds of node. The fault suite's checker
now holds pages of lists to its own books.

**Cost.** Call 15 of the client protocol. Against nodes of 0.2.0, a list that changes during each of 20 tries gives "not now". Clients of
0.2.0 keep the bug.

Naming the position of the first scan would not have been enough: a bill that left between the calls was dropped, though it was held at that
position, and the rows were newer.
