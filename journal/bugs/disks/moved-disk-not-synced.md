# A node signed for a copy of its disk that was only in the page cache

**Found by** an independent test of the runbook for a full disk, on real file systems, by a model.

**How it showed.** Three operators moved `data/` to new disks with `cp -a`, waited for `/readyz`, and removed the old folders. A power cut seconds later left the copied files empty, and saved writes were gone.

**Cause.** A node synced only what it had written itself, and took whatever it found at a start to be on the disk. A restored backup had the same gap.

**Fix.** A start syncs each file and folder of the stores before it opens them (`datadir/settle.go`). The runbook says `sync` too, since it now empties the old folder before the start.

**Not done.** One `syncfs`, which would wait for every other program's writes on that disk, and which macOS lacks. Nor only files with a recent time, since a copy can keep its times or take hours.

**Test.** `TestACopyThatANodeHasOpenedSurvivesAPowerCut` lost 192 of 200 entries before. The tester's script, which does not sync, passes.

**Cost.** One sync for each file at a start. 2,000 clean files took 0.4 s on a busy virtual disk. That was too slow for an old ledger, so large folders [now get a `syncfs` after all](start-syncs-every-file.md).

**The first fix missed the state.** It synced the files of `state/`, but the tables and the manifest are in `state/store/`, and its test looked only at the ledger. A second independent test
lost the manifest on all three nodes, which past an accepted loss cannot be replayed. The state's folders are now synced too, and the test compares every file of it.
