# Each command waited 2 s for history that the recovered nodes lacked

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** After a recovery from a state, every write command of a long idle profile took 2.05 s.

**Cause.** Since [an earlier fix](install-misses-dropped-fork.md), a client asks the new nodes for its last checkpoint, and `Close` waits for the answer. While no node had those entries, the question went round until that wait ended.

**Fix.** `Close` stops waiting once every node has been dialled, and all in reach have failed to answer. Nothing is noted then, so the next command asks again, and warns of a fork once the history is back.

**Rejected.** A shorter wait would cost far clients the warning.

**Test.** `TestCloseDoesNotWaitForHistoryThatNoNodeHas` failed on the old code. On real nodes the commands now take 0.1 s or less.

**Cost.** One call to each node for each such command. While a node's first dial hangs, the command [still waits](command-awaits-hanging-dial.md) before it exits.
