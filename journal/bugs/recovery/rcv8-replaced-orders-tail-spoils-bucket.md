# A replaced order's tail makes a later plan report a fork

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** P165 and docs/recovery.md: a later recovery passes over what is void in a bucket.

**Case.** A ledger has an accepted loss. A first order starts at a stale backup, and its nodes store a snapshot and a tail. A better order replaces it, and its nodes take the buckets over.
Later a plan from that bucket and a sound disk exits 1 with "the history has forked". A plan from the bucket alone is made, but lists the void tail as saved writes that it may lack.

**Cause, by the code.** The tail's size lies within the better order's base, so `addSnapshots` keeps its snapshot. Its certificate is by another set of the same number.
`isGivenUp` in `pool/tails.go` ignores the failed check of that certificate, since no order refuses it by size and `--replaces` is not given. So the tail counts as committed. Packs have `ofReplacedOrder` for this case.

**Runs.** It showed in 2 of 2. `--control` deletes that tail, and holds. A run takes about a minute, and needs `weed`.

**Open.** No fix has been tried.

**Test.** `scripts/known-issues rcv8-replaced-orders-tail-spoils-bucket`.
