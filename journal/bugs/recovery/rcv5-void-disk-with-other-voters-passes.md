# A second recovery took its base from a void disk

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** An old disk's void history had a change of voters, and its first pack was in a bucket. The base started at that disk's state, so all writes since the first recovery became void.

**Cause.** A disk counted as void only if its certificate verified and was void. One of a void node set fails in another way, and that error was dropped. A replay from a later state never meets the order's position.

**Fix.** If a disk's certificate fails, its entry at the order's position decides. If that cannot be read, a certificate that contradicts the lineage makes it void. Apart from that, no base may reach past an installed order that its lineage lacks.

**What stays.** After two void changes of nodes, with that entry unreadable, the disk is not used, and must be given up by name. By the code, a disk from under a replaced order that is shorter than the present base still counts as a fork.

**Test.** `TestNoBaseComesFromADiskWithAVoidChangeOfNodes` failed on the old code. `TestASecondRecoveryPassesOverADiskWithAVoidChangeOfNodes` plays the first case on real nodes.

**Cost.** None.
