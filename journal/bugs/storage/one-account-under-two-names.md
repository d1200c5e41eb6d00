# Buckets of one account counted as three copies under three host names

**Found by** an independent test of 0.5.0, by a model.

**How it showed.** Three members had a bucket and a key each, all in one account, and reached the server by names in their own domains. No node warned, and all three dropped the first pack. Once the account was closed, no copy was left.

**Cause.** Nodes joined a bucket's owner to the last two labels of its host before they compared owners.

**Fix.** The comparison is gone: see [the rule of keepers](../../decisions/keepers.md).

**Test.** `TestTheHistoryOutlivesEveryBucketAndAMinority`.
