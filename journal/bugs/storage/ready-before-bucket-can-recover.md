# Past an accepted loss, a node is ready before its bucket can serve a recovery

**Found by** a model, while adding [tails](../recovery/idle-bucket-ends-before-snapshot.md).

**How it shows.** Three real nodes accepted a loss, and one got a bucket behind a proxy that refused some uploads. This is its status 15 s after it had stored its snapshot.

| refused | the bucket has | status |
|---|---|---|
| nothing | a tail and a short pack | whole, with no cause |
| `packs/` | no short pack | whole, with the warning `bucket-failing` |
| `tails/` | no tail | **whole, with no cause** |

So the gap is a moment with a sound bucket, but lasts as long as a refusal does. If all disks are lost meanwhile, a plan from that bucket can end at the loss, and `recover sign` asks for `--give-up`.

**Cause.** `Node.Unsettled` waits only for the snapshot. The keeper stores the short packs, the tail and the outlines afterwards, and only logs a failure of the last two.

**Rejected.** To wait for the short packs too. They are wanted anew for each periodic snapshot, a recovered node uploads them all again, and some get no job at all, so a sound node could stay unready.

**Fix.** The tail now has all entries from the snapshot's bundle to its certificate, so a recovery needs no short pack. The task that checks the snapshot stores the tail and the outlines, and only then does the snapshot count.

The first version forgot for which losses it had stored the proof. Once snapshots came before the vote, a node was ready at the vote and stored the outlines up to 10 s later. It now remembers.

**Test.** `TestANodeIsReadyPastALossOnlyWithTheSnapshotsTail`.
