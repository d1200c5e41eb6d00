# Exports from a trickling bucket delay receipts that are on the disk

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Buckets gave 40 KB a second while two parties exported. A third party's receipts took up to 6.5 s, where 0.4.0 took 1.7 s. Writes were not delayed.

**Cause.** Since [an earlier fix](field4-narrow-line-uploads-nothing.md), a read goes on while it moves. It kept its caller's turn meanwhile, and two parties can take all the turns. A page of an export also had no limit of time, so it read megabytes at that pace.

**Fix.** Receipts, proofs and pages step aside for each read of the bucket, and get a slot again before they go on. The turn still counts against its own party, so the waiting calls and their memory stay bounded.
An export's page ends after 500 ms in a bucket, as a feed's does.

**Rejected.** A lane of its own for remote positions would miss the page that begins on the disk and then needs a bill's past from the bucket.

**Cost.** An export from a slow bucket takes more pages. Every party may now have its pages in memory at once.

**Test.** `TestExportsFromASlowBucketHoldUpNobodyElseAndEndTheirPagesInTime` fails if either half of the fix is taken out.
