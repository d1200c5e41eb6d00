# A replaced order's tail made a later plan report a fork

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** P165 and docs/recovery.md: a later recovery passes over what is void in a bucket.

**Case.** A ledger has an accepted loss. A first order starts at a stale backup, and its nodes store a snapshot and a tail. A better order replaces it, and its nodes take the buckets over.
Later a plan from that bucket and a sound disk exits 1 with "the history has forked". A plan from the bucket alone is made, but lists the void tail as saved writes that it may lack.

**Cause, by the code.** The tail's size lies within the better order's base, so `addSnapshots` keeps its snapshot. Its certificate is by another set of the same number.
`isGivenUp` in `pool/tails.go` ignores the failed check of that certificate, since no order refuses it by size and `--replaces` is not given. So the tail counts as committed. Packs have `ofReplacedOrder` for this case.

**Fix.** A tail gets the same test as a pack, and a void tail takes its snapshot out of the pool. The first version of the fix left that snapshot's claim to be committed among the logs.

**Test.** `TestTheSnapshotOfAReplacedOrderIsPassedOver`.
