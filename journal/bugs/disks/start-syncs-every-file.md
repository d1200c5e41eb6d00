# A start took 40 to 49 s with ten years' files

**Found by** timing a whole node with ten years' counts of packs and tables, for [the run of a billion entries](../../measurements/a-billion-entries.md#ten-years-of-files).

**How it showed.** A node with 77,000 packs and 21,000 tables was ready 49, 40 and 49 s after a kill. The benchmarks of the ledger's and the store's own starts had shown under a second each.

**Cause.** A start [syncs every file](moved-disk-not-synced.md) before it opens the stores, and did so one at a time. Each sync costs a flush of the disk, even if the file is clean. No benchmark included that step.

**Fix.** A folder of 1,024 files or more gets one `syncfs`, on ext4 and XFS from Linux 5.8 on. Older kernels do not report its failures. Links and subfolders may lead to other volumes, so they are still synced by themselves.
Everywhere else 32 files are synced at once, so that they share their flushes.

**Cost.** `syncfs` also waits for what other programs have written to that volume. [Sizing](../../../docs/sizing.md) asks for a disk of the node's own.

**Not done.** A file that remembers which files have been synced, by inode and time of change. It would work on any file system, but it needs a `stat` for each file, and upkeep while the node runs.

**Test.** `TestAStartDoesNotSyncThousandsOfFilesOneByOne`. No power was cut to test `syncfs` itself.
