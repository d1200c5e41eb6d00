# An idle ledger called hung disks well

**Found by.** A review of the health checks, by a model.

**How it showed.** With the syncs of two voters of three hanging and no write under way, `status` exited 0 and every node was ready.

**Cause.** A disk showed only in syncs, and an idle node made none.

**Fix.** A node that has not synced for 2 s does so.

**Wrong guesses and failed attempts.** Syncing only when asked would have made `status` wait for the disk, and a client takes a node that
answers late for down.

**Test.** `TestAnIdleLedgerShowsDisksThatHang`.

**Cost.** An idle node writes a frame and advances its counter every 2 s. A volume that holds only the state or the archive is not tried,
and shows at its first read.
