# Exports from a trickling bucket delay receipts that are on the disk

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Buckets gave 40 KB a second while two parties exported. A third party's receipts took up to 6.5 s, where 0.4.0 took 1.7 s. Writes were not delayed.

**Cause.** Since [an earlier fix](field4-narrow-line-uploads-nothing.md), a read goes on while it moves. By the code, it keeps its caller's turn meanwhile, and two parties can take all the turns.

**Why it is open.** A call would have to give its turn back while it waits for a bucket, which has not been tried. The earlier fix stays, since without it a narrow line uploads nothing.

**Test.** `scripts/known-issues sto5-trickling-bucket-holds-receipts` is expected to fail.
