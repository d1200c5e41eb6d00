# A drill of recovery and of buckets

A model that had written none of the code followed [the runbook for a recovery](../../docs/recovery.md) and [the one for a bucket](../../docs/bucket.md) before release 0.4.0.
It used real node processes and SeaweedFS on loopback, on a shared machine with a load average of 23 to 82. Each case ran once, at no more than 2,000 writes/s.

## What was found

| harm | bug | |
|---|---|---|
| lost history | [A recovery from a state lost entries that only a log had](../bugs/governance/recovery-from-state-loses-log.md) | fixed |
| halt | [A late signature made a second order](../bugs/governance/recovery-orders-of-one-plan.md) | fixed for one planner, and open for two |
| no plan, no audit | [Void packs in a bucket](../bugs/governance/recovery-void-packs.md) | fixed |
| a false report of loss | [A disk and its own bucket did not add up](../bugs/governance/recovery-gap-after-bucket.md) | fixed |

Three of the four lie where the two features meet. The bucket by itself showed no bug.

## Recovery

Twelve members had a folder and a voter each, and 4,653 entries of bills. Five voters were killed, the other seven saved a transfer and a record, and then those were lost.
From the first `node create` to the passed audit took **21 s**. That is the time of scripted commands, after the manual had been read, with no people to wait for. The one stumble was that a profile need not have a `network.json`.

| case | result |
|---|---|
| Three of four counters are lost. | `status` names them. Writes go on after `node vouch`. |
| Six of twelve sign, also with one signature given twice. | Refused. |
| A leaver signs, or a signature is given a leaver's name. | Refused. |
| The base is stale. | The plan lists each pooled receipt that it lacks. Signing needs `--accept-loss`, and is refused even so if the plan misses a change of nodes. |
| A member is asked to sign a rival plan. | Refused, until the plan is made with `--replaces` and the first plan's node is ended. |
| Receipts from before the base, past it and after the order | Each gets the manual's verdict, with and without the order, from the command and in Chromium. |
| An ended node is started. | It refuses. |
| Images of the old voters come back, and issue the same bill as the new ones. | With the order, `verify`, `bill show` and the page call their receipt void, and name its signers. `blame` on the two receipts alone names nobody. |
| A gateway and two feeds run through the recovery. | The gateway goes on. Sessions, cursors, exports, anchors and monitors go on, or say that they lay past the base. |
| 151 variants of an order, a plan, a signature and a receipt | 61 gave the same result, and 90 were refused. None was misread. |
| A base that is cut, altered, empty or another plan's | Refused, and no file changes. |
| `recover install` is killed while it fills a disk with 1.1 million entries. | The repeat finishes, on all four nodes. |
| All nodes are killed 1 ms into a transition, and two disks of eight are pooled. | The base ends inside the transition, and the order ends both sets. |
| A recovered ledger swaps a voter for a joiner, and is recovered again from that joiner. | Receipts from all four node sets verify, and the audit shows both orders. |

A joiner that lacks the order is not told so: while old nodes ran, it reported only that it had not been admitted.

## Buckets

Four voters had about a million entries, a bucket each, and `keep_bytes` of 1 MB. The checks were `status`, receipts for old positions, and audits.

| case | result |
|---|---|
| 24 kills while packs were merged under load, and 56 around their upload and drop | Nothing was lost. |
| Three of four buckets are emptied at once. | They were full again within 27 s. |
| A node names another's bucket, and then one that does not exist. | `status` says so, and the node without a bucket of its own fetches the history to its disk. |
| Each bucket also holds another ledger. | No effect. |
| One bucket is restored from an old copy, one pack is overwritten, and one is cut short. | All were mended within about 17 s. |
| All four nodes move to new buckets at once. | They fetch the packs, and drop them again. |
| A disk is wiped. | The node was whole within 13 s. |
| All four voters are replaced under load, by nodes with empty buckets. One is killed meanwhile, and two share a bucket. The old buckets are then emptied. | Each new voter holds the whole history. |
| Those are killed, and the members recover from one disk that has dropped its packs. Each installation is killed once. | With the fixes, the new nodes are whole from the base and the old buckets alone, and the audit passes. |

## Not tested

These are: https, a real cloud, a retention lock, a slow bucket, a full disk, `snapshot_days`, the bytes that a write takes, and the speed of a join or an audit.
