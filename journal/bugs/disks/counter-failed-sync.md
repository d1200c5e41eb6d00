# A start after a failed sync could set the counter back

**Found by.** A reading of the code, by a model. A test then showed it.

**How it showed.** Without direct writes, a failed sync leaves a page in the cache alone. The next start believed it, and wrote over the other page, which had the last synced value. A tear of that write set the counter a step behind what the node had signed.

**Cause.** The counter was read through the page cache.

**Fix.** It is read from the disk.

**Test.** `TestAStartAfterAFailedSyncLeavesTheLastSyncedPageAlone`.

**Cost.** None.

**A wrong guess.** Writing the newest page again would not do: if it was synced after all, a tear of that write loses it.
