# While a bucket was down, nothing brought its history back

**Found by** an independent test of disks and buckets in 0.4.0, by a model.

**How it showed.** All three buckets refused every request, and `status` said to fill the range in from an export. `node fill` said that the node had no hole. A link to the export did nothing, and a backup of the pack was taken in but never read.

**Cause.** A segment was either remote or not. Readers of a remote one went to the bucket whatever the disk held, and only holes could be filled.

**Fix.** The archive now knows which part of its remote packs no file holds. A whole copy on the disk is read first, is scrubbed, and counts. An export fills such a part as it fills a hole.
The pack stays remote meanwhile, so the keeper drops the copy by its usual rules once the bucket works.

**Rejected.** The node could have given up its remote packs when the bucket fails. Each outage would then fetch terabytes from the peers. For the same reason a running node takes from its export only what no node in reach gives, and stops before its disk is full.

**Where else.** `Prove`, `Check` and the tree's hashes all ask `remoteReader`, where the fix is. The count of copies and `/readyz` had the same mistake.

**Tests.** `TestACopyOfARemotePackServesWhileTheBucketIsDown` failed before the fix. `TestOldHistoryLivesInRealBuckets` tries the link on real nodes, and `TestBucketsThat040FilledServeThisRelease` tries `node fill`.

**Cost.** `node fill` now calls the bucket. Without the node's credentials it copies the remote packs to the disk for nothing.
