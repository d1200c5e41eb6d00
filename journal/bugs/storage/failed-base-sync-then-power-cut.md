# After a failed sync, a restart trusted the page cache

**Found by** an independent test of leads from reading the code, by a model, on a loop device that refused writes.

**How it showed.** Nodes were started a few times while their volume refused writes. It recovered, more was saved, and the power failed. Every node then had an
old base and a gap in its log.

**Cause.** Linux keeps the pages of a failed sync and marks them clean. `baseFiles.open` found two equal bases in the cache and wrote nothing, and the log's frames that
only those bases had released were used again.

**Fix.** Every `Open` writes both bases again, first the one that a failed save may have left in doubt. The same mistake was in three more places:

- `adopt` took back records of a hole from the cache, and only synced them. It now writes them again, and they are read back.
- `storeEdge` and `LearnHashes` skipped a hash that seemed to be there. They now always write.
- The platform counter's `openDurably` trusted a bare sync. It now reads past the cache, which `TestAStartAfterAFailedSyncLeavesTheLastSyncedPageAlone` shows.

**Tests.** `TestBasesWhoseSyncFailedAreWrittenAgainBeforeTheLogIsReused`, `TestHistoryWhoseSyncFailedIsWrittenAgainBeforeItCounts` and the seeded
`TestFailedSyncsAndRestartsLoseNothing`, on `disktest.PageCache`, which behaves as Linux does. All failed before. The find's script and its control exit 0.
The fault suite has the scenario `failed-syncs`. Its disk remembers the pages of a failed sync from one process to the next, and takes them back at a loss of power.
It fails on 0.2.0.

**Cost.** Two more synced writes at each start. History that is taken back from the node's own disk is written once more.

**Wrong guesses.** The first form of the test for the bases passed on the old code: its ledger had already saved a base, so the failing one released nothing.
The first form of the scenario passed on it too, since a node that had lost entries got them from a luckier peer. So it also reads the nodes' logs for damage.
Writing a base only if a direct read differs was considered. It would not help where there are no direct reads.
