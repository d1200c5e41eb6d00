# A snapshot that was installed with no leader made a missing log useless

**Found by** an independent test of the operator's tools, by a model, as a lead: a node with over 2 million entries and no log installs a snapshot and rewrites its base.

**How it showed.** Random walks that put files back showed it on small ledgers too (seeds 17, 18, 50 and 81 of 82). Two of three nodes started without logs and states, after an accepted loss.
They could not replay, and took a snapshot from the third. With the logs back they still reported `old-disk`, and the ledger stayed halted.

**Cause.** `Rebase` dropped the missing log for good, as the first write does.

**Fix.** It keeps the old base in `base.awaited` until the first write, and leaves the log's files alone. A start that finds a whole log for that base returns to it. The node has promised nothing in between,
and the platform counter judges the stamp as at any start.

**A first attempt** let such a node take a snapshot only once it saw the others commit. That served a node that could replay instead. For one that cannot, it would have been a halt of its own where the logs are really gone. It was taken out.

**Test.** `TestASnapshotDoesNotGiveUpAMissingLog`, seen to fail without the fix.

All 82 walks then passed: 71 once the files were back, and 11 by themselves. Those include seeds 17, 18 and 50 of the first kind, and 81 of the second.

On a ledger of 2.4 million entries, two nodes without logs and states installed a snapshot from a third that was behind. With the files back, all were ready and had the last write.
In a run before it the third was not behind, and the nodes recovered by themselves.

**Cost.** One small file. After the return the node may need a second snapshot.
