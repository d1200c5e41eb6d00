# Past an accepted loss, an idle node's bucket ends just before its snapshot

This bug is open.

**Found by** a model, in running the first script of [another bug](ops7-kept-entries-stay-in-void-pack.md) on real nodes.

**How it shows.** A bucket had a snapshot from after an accepted loss, and entries up to just before it. A plan from that bucket ended at the loss, 300,000 entries earlier. `recover sign` refused, and asked for `--give-up`.

**Cause,** by the code. A short pack has only whole bundles of the archive. A snapshot of the newest state lies in the last bundle, which reaches the archive only after more writes. Until then the bucket lacks the snapshot's root entry and a certificate for it.

**What a fix takes.** None has been tried. The snapshot could be stored with its last bundle and a certificate, which changes the bucket's format and the planner.

**Test.** `TestASnapshotInTheLedgersLastBundle` is expected to fail.
