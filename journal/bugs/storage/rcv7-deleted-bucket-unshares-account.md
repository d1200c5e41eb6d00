# A deleted bucket made one account pass for two

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** Two nodes had one short key at one server. When one's bucket was deleted, the other lost its warning and dropped its packs. Once the bucket was restored, both counted as copies.

**Cause.** A node [tells two servers of one name apart](sto6-own-servers-called-one.md) by asking its own for the other node's object. Each answer replaced the last, so a missing object undid what had been shown.

**Fix.** Once the server has had the object, that stands until the other node names another bucket or owner. It is saved with the claims, so it outlasts a restart.

**Limit.** A bucket that is deleted before the first question [still passes](deleted-bucket-passes-for-another-account.md) for one on another server. What follows its return is the open bug `two-share-account-after-drops`.

**Test.** `TestADeletedBucketDoesNotMakeTwoServersOfOne` failed on the old code.

**Cost.** A node that moves to its own server, under the same host name and account, must give its bucket a new name to count as a separate copy.
