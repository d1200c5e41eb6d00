# Past an accepted loss, an idle node's bucket ends just before its snapshot

**Found by** a model, in running the first script of [another bug](ops7-kept-entries-stay-in-void-pack.md) on real nodes.

**How it showed.** A bucket had a snapshot from after an accepted loss, and entries up to just before it. A plan from that bucket ended at the loss, 300,000 entries earlier. `recover sign` refused, and asked for `--give-up`.

**Cause.** A short pack has only whole bundles. A snapshot of the newest state lies in the last bundle, which fills only with more writes. Until then the bucket lacked the snapshot's root entry and a certificate for it.

**Fix.** The node also stores a *tail*: the first certificate that covers the snapshot, with the entries of its bundle. It reads that again every minute, and stores it anew if it is gone or damaged. The planner takes a tail as one more log, unless an order has made it void. The same cause kept [the hashes of a loss](bucket-lacks-hash-of-lost-range.md) out of the bucket.

**Tests.** `TestASnapshotInTheLedgersLastBundle` was an expected failure. It asked for a pack, and now asks for the tail. `TestAPlanStartsAtASnapshotThatNoPackReaches` covers the planner. Four real nodes with an idle ledger were recovered whole from one bucket, where the old code refused to sign.

**Cost.** A new kind of object in the bucket, with at most 32 entries, and one read a minute once a loss has been accepted. Like the short packs, it follows the snapshot by a moment, and [readiness does not wait for it](../storage/ready-before-bucket-can-recover.md).
