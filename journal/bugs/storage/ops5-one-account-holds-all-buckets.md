# Buckets under one account count as separate copies

**Found by** a review of the manual, and shown on real nodes by an independent test of the operator's tools. Both were by a model. **It is open.**

**How it shows.** Four nodes each have a bucket on one server, under one access key. All drop their first pack, and `status` counts four copies. That key deletes the four objects, and the entries are lost.

**Cause.** A node knows a shared bucket only by the objects under `nodes/` in it.

**Why no fix is complete.** Who can delete from a bucket is not something that S3 tells a node. One account can give each bucket a key of its own, a policy can give a stranger the right to delete, an organisation can own many
accounts, and one server can have many names. The node's requests and answers can be the same in all these cases as with separate owners. The same is true of disks: four machines in one cloud account are four copies that one key can delete.
The script destroys every copy that there is, and no promise covers that.

**What could be done, and was not tried.** Nodes could tell each other a hash of their bucket's host and access key, and treat a match as a shared bucket. That would catch members who have passed one secret round, as in the script, and no other form of this.
It needs a new field in the census, and an account for each node in every test and example that has real buckets.

**Test.** `TestBucketsUnderOneAccount` is the expected failure `one-account-holds-all-buckets`.
