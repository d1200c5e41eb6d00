# Past an accepted loss, a node is ready before its bucket can serve a recovery (open)

**Found by** a model, while adding [tails](../recovery/idle-bucket-ends-before-snapshot.md).

**How it shows.** Three real nodes accepted a loss, and one got a bucket behind a proxy that refused some uploads. This is its status 15 s after it had stored its snapshot.

| refused | the bucket has | status |
|---|---|---|
| nothing | a tail and a short pack | whole, with no cause |
| `packs/` | no short pack | whole, with the warning `bucket-failing` |
| `tails/` | no tail | **whole, with no cause** |

So the gap is a moment with a sound bucket, but lasts as long as a refusal does. If all disks are lost meanwhile, a plan from that bucket can end at the loss, and `recover sign` asks for `--give-up`.

**Cause.** `Node.Unsettled` waits only for the snapshot. The keeper stores the short packs, the tail and the outlines afterwards, and only logs a failure of the last two.

**Why it is open.** No fix was built. Readiness would have to wait for the keeper's plan, and by the code that can keep a sound node from being ready, which stops an upgrade:

- Short packs are wanted anew for each periodic snapshot, and for each bundle of the 4,096 entries after it.
- A recovered node trusts no short pack that it has not read since its start, so it uploads them all again.
- A segment that has a pack which cannot be checked yet gets no job at all.

A fix should remember the last snapshot whose supplements were all stored, and wait only while that one precedes the loss.

**Test.** `TestReadinessPastALossWhileTheBucketHasOnlyTheSnapshot` is the expected failure.
