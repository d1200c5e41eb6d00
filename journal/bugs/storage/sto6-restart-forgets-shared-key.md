# A restart makes a node forget that it shares its access key

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Two of four voters had one access key, so the second kept its packs on its disk. It was restarted while the first was down, and dropped them within seconds.
It did not fetch them back, so one key could delete two of the counted copies. Two other members still held them.

**Cause.** [The fix that compares keys](ops5-one-account-holds-all-buckets.md) kept its findings only in memory, and a node that is down cannot be asked again.

**Fix.** The node saves the names in `ledger/sharers` whenever they change, under the digest of its own key. A start with the same key takes them up before anything can be dropped.

**Rejected.** Dropping nothing until every earlier node has answered needs no file. But one member's long outage would then fill the disk of every node that restarts meanwhile.
Fetching packs back on one member's word would let that member fill another's disk, since an access key is no secret.

**Fixed later.** [A key that the node has never heard of](shared-key-unheard.md).

**Where else.** A shared bucket remembers its users under `nodes/`.

**Test.** `TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges` failed before the fix.

**Cost.** One small file, only at nodes that share a key.
