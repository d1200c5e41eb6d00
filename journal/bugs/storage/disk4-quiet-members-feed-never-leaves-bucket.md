# A quiet member's feed never got past history that was in buckets

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** Two members had about 200 events each in five remote packs, and the buckets answered in 50 ms. Their feeds gave no event in 90 s, and another member waited 9 s for a receipt.

**Cause.** A page ended by its entries and bytes, and never by time. Each event cost two reads of the bucket, so the page outlasted the client's call, and the client asked for the same page again.
The node finished every abandoned page, inside a turn that receipts need too.

**Fix.** `fillFeed` reads remote packs in steps of one request. Once a page has moved on and is 500 ms old, it ends before the next such step. It also ends when the caller's connection has closed.
Clients already take pages that end anywhere, and a checked read takes the stretch that both nodes have covered.

**Looked at too.** A receipt takes two reads. A page of all entries, as for an export, reads one run of at most 1 MiB and its proof, and still has no limit of time. Nor has the replay of one bill's past
for an entry from before version 3 of the rules, though that now ends with the connection.

**Test.** `TestAPageOfAFeedWaitsOnlySoLongForABucketAndAlwaysMovesOn` failed on the old code, whose page took 6 s of simulated time, also for a caller that had gone.

**Cost.** A feed takes more pages to cross remote packs. A client may pass over a node whose pages are much shorter than another's, for 5 s.
