# One abandoned feed on a slow bucket made every node's heap grow

**Found by** a reading of release 0.4.0 and a test of that lead, by a model.

**How it showed.** The buckets took 2.5 s for a read, and the ledger took 25,000 writes a second. After one `tidewater feed` that gave up, all heaps grew by 6 MiB a second, past 850 MiB.

**Cause.** A page held a view of the state while it read the bucket, and a view keeps every later change in memory. The page [had no limit of time](disk4-quiet-members-feed-never-leaves-bucket.md).

**Fix.** Besides that limit, a page now takes a view for each row and releases it at once (`newestRows`). Whom an entry concerns can be read from any state that includes the entry, as the index of feeds already does.

**Looked at too.** The check of a leaver's right to a receipt held a view in the same way, and no longer does. The review of a batch holds a view while it reads earlier entries, but begins no read after 1 s.

**Test.** That of the limit covers the page's end. No test in Go watches the views; the case was run again on three nodes under load. The heaps stayed below 350 MiB, where the old code reached 896.
The first script waited for the feed to give up before it measured. The feed now goes on, so the script that replaces it measures while the feed runs.

**Cost.** None.
