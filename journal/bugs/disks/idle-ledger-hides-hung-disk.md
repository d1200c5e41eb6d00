# An idle ledger called hung disks well

**Found by.** A review of the health checks, by a model.

**How it showed.** With the syncs of two voters of three hanging and no write under way, `status` exited 0 and every node was ready.

**Cause.** A disk showed only in syncs, and an idle node made none.

**Fix.** A node that has not synced for 2 s does so.

**Wrong guesses and failed attempts.** Syncing only when asked would have made `status` wait for the disk, and a client takes a node that
answers late for down.

**Test.** `TestAnIdleLedgerShowsDisksThatHang`.

**Cost.** An idle node writes a frame and advances its counter every 2 s. It also reads a page of its state and one of its archive past the cache, since those may be volumes of their own
(`TestAnIdleNodeShowsThatTheVolumeOfItsStateHangs`). The first fix left those out. An empty file is passed over, since closing a lock file would release the lock.
