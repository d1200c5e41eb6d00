# Buckets under different keys of one account counted as separate copies

**Found by** a review of the manual, by a model. [The first fix](ops5-one-account-holds-all-buckets.md) closed only the case of one key.

**How it showed.** Three nodes had a key each, all of one account. Each dropped its old history, and that account could delete all of it.

**Cause.** Nodes compared only their access keys.

**Fix.** They also compare the owner that the listing gives for their own object under `nodes/`. That takes no new request or permission: minio-go 7.4.1 asks for owners in every listing.

| server | the owner in a listing | how we know |
|---|---|---|
| SeaweedFS 4.18 | the bucket's owner when the object was written, which is `admin` until somebody sets the bucket's ACL | run |
| MinIO | one fixed id, on every server | its source |

No public provider was at hand. A long id counts as the same within one domain, so across a provider's regions. A short id, MinIO's, or none at all counts as the same at one host.
The first fix had rejected owners because a server may give one for all its customers. But then nothing shows that the accounts differ, and what is unknown must not count as a copy.

**Rejected.** The header `x-amz-expected-bucket-owner` only confirms an account's number that the caller already has, so operators would have to type it in.

**What stayed open** (`one-admin-over-all-accounts`). A provider, or the administrator of several accounts, can empty them all. No fix is possible in a node:
it sees only the answers to its own key, and those are the same whether or not another key may delete. For the same reason one private server under two host names counts as two.

**Tests.** `TestBucketsUnderOneAccount` had this case as its expected failure. Its nodes now take the history back, and it outlives the buckets. `TestWhichBucketsHaveOneOwner` has the hosts.
The keys `n1` to `n99` of `scripts/s3-server` were all of one account, and now have one each, as have the tests' buckets.

**Cost.** Members at one host that names no owners, or one for all, count as one account. A liar can guess such an account, and so stop a node's further drops, with a warning that names it.

**Closed** by [the rule of keepers](../../decisions/keepers.md), which trusts no bucket to fail apart from another. In `TestTheHistoryOutlivesEveryBucketAndAMinority` five nodes have buckets of their own, and none may drop a pack. One key then deletes them all.
