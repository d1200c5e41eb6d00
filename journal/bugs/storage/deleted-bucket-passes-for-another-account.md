# A bucket that is deleted before a node's first question passes for another account

**Found by** a model, while fixing [the later deletion](rcv7-deleted-bucket-unshares-account.md).

**How it shows.** Two nodes have one short key at one server. One's bucket is deleted after it has named its account, and before the other has asked the server for it. The other gives no warning, and may drop packs.
It asks again every 5 s, so both are warned once the bucket is back. What both have dropped by then is `two-share-account-after-drops`. This order of events has not been run on real nodes.

**Cause.** "No such object" is the answer both of a second server and of one that has lost the bucket.

**What was tried.** Never believing that answer cures the case, and fails `TestTwoMembersOwnServersUnderOneLocalName`. It brings back [two private servers that count as one](sto6-own-servers-called-one.md), and one of their nodes then drops nothing.

**Fix.** Nodes no longer ask about accounts. Under [the rule of keepers](../../decisions/keepers.md), no answer of a bucket's server lets a node drop a pack that half of the voters lack.

**Test.** `TestTheHistoryOutlivesEveryBucketAndAMinority`. The expected failure went with the code that it tested.
