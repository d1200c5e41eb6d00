# A leader that cut-short voters had elected resigned before they could catch up

**Found by** an independent test of the storage, by a model. An earlier one had seen 50 elections in one such resumption.

**How it showed.** Two voters of three needed a snapshot. The third was elected 186 times in 100 s, and writes resumed only by chance.

**Cause.** Replies of unconfirmed nodes count for nothing, so the leader resigned after 500 ms. That is just when it would have sent them for a snapshot, and each term counted anew.

**Fix.** For 5 s a leader counts such an elector as answering, in the check of its quorum alone. Commits and reads still need confirmed nodes.

**Test.** `TestALeaderWaitsForTheVotersThatElectedItFromDisksThatAreCutShort`, seen to fail without the fix.

**Cost.** None while a confirmed majority elects the leader.
