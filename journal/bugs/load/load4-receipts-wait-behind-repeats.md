# With history on a slow disk, repeats of old writes held up the receipts of new ones

**Found by** an independent test of 0.4.0 under load, by a model.

**How it showed.** Each read of the leader's history took 5 ms, and 3% of 12,000 writes a second repeated old ones. New writes waited up to 4.3 s, though commits went on at full speed. The worst were those that two clients had sent at once.

**Cause.** One repeat, conflict or refusal sent its whole batch to its member's one reviewing goroutine. Saved writes waited there for other batches' reads of the archive. So did the duplicate of a write that had been saved a millisecond before, and every later write on its record.

**Fix.** Every batch is answered at once, with `repeat-waits` in the place of each result that needs a review (`server/held.go`). That reply is true as it stands, and reviews only improve it.

- A request that needs no review is sent at once, whatever shares its batch.
- Reviews that read the archive have their own line and turns. Refusals, and repeats of entries in memory, do not wait for them.
- A request that has both receipts and reviews leaves after 200 ms at the latest, even if a read hangs. Its remaining reviews are dropped, and the SDK sends those writes again by themselves.
- Reviews that have missed their second are ended by the next one that joins their line. Behind a read that hung they would have filled the member's room at the desk.

**Why 200 ms, and not none.** The wire has one reply for a request. To send it at once would cost every refusal that travels with a new write a second commit, and would make the SDK leave its node each time. A second reply would need a new frame, which clients of 0.4.0 could not read.

**Left as it is.** The SDK still avoids a node that says `repeat-waits`. If that node's archive hangs, no other way leads to the repeat's answer.

**A mistake on the way.** The first version took the writes to review from the leader's list of exceptions. Nothing checks that list's order, so a dishonest leader could have made the node index past a reply. They now come from the walk that builds the reply (`TestNoClaimIsReviewedForAWriteOfAnotherRequest`).

**Where else.** For an entry node that trails, the leader reads the excerpt of a batch with repeats apart from the others, and that excerpt covers the batch's saved writes too. That is unchanged. Such a node answers from its own ledger once it has caught up, and its clients leave it after 300 ms.

**Tests.** `TestANewWritesReceiptDoesNotWaitForTheReviewOfARepeat`, on real nodes, failed on the old code. `server/held_test.go` has the exact waits.
In the find's case the worst new write took 2.83 s just before the fix, and 0.29 s after it. The worst repeat took 0.51 s.

**Cost.** A member can keep two goroutines reviewing, and not one. A repeat that shares a request with new writes, and takes over 200 ms to read, is sent twice.
