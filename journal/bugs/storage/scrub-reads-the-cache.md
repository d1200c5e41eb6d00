# The scrub and the read-back read the page cache

**Found by** two independent tests, of disks and of leads from reading the code, by models. Both changed a loop device under a running node.

**How it showed.** A flipped bit on the disk was not found while the file was cached, and the scrub itself kept it cached. A retired node was called safe to switch off
while it had the only sound copy on a disk, and the entries were lost.

**Cause.** `Ledger.Check` used buffered reads. So did the scrub of the store's manifest. Filling a hole never read what it had written.

**Fix.** `disk.Readback` reads with `O_DIRECT`, 256 KiB ahead. `Check` uses it for records and index, and the store for its manifest. A hole closes only once the new records
read back in that way, and the sync now comes before the moment at which the node is whole, not just after. The read-back for a retired node covers the log and the bases too.
A record that is bad on the disk and sound in the cache is checked against the tree and written again from there, so such damage needs no peer.

**Tests.** `TestTheScrubReadsPastTheCache`, `TestAHoleStaysUntilItsEntriesReadBack` and `TestTheScrubReadsTheManifestPastTheCache`. All failed before. Both finds' scripts and their controls exit 0.

**Cost.** The scrub's 2 MiB a second now always come from the disk. A joiner waits for each piece of history to be written and read back.

**Limits.** A file system without direct reads has the file's clean pages dropped instead. Outside Linux the reads are ordinary ones. A cache inside the disk or its
hypervisor cannot be passed by.

**Attempts that failed.** The first fallback synced the file before it dropped the pages. That sync could have taken the report of a failure that the log's own sync must get, so it went.
Dropping pages everywhere would be simpler, but throws away what may be the last sound copy.
