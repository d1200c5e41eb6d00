# A recovery lost the request that a pack's end had cut

**Found** while [the writes after a bucket's last root entry](plan-drops-writes-past-last-root.md) were being saved.

**How it showed.** A pack ends at a fixed position, and a request has up to 1,000 entries under one signature. If a recovery had only packs, and the newest ended within a request, the base ended before that request.

**Fix.** The case is removed where it arises, so orders, `apply` and audits are unchanged.

- Before a node uploads a pack, it stores the pack's *sequel*: the entries from its end up to the next certificate, with that certificate. A plan takes it like any committed log.
  So the bucket's last entries are now certified too, where signers had to accept them unproved.
- For each pack from which no other goes on, a node checks every ten minutes that the bucket has a sequel with its own entries, and otherwise stores one. That serves a bucket that 0.5.0 has filled, or an operator has copied.
- If no certificate is within 4,096 entries, as in history that came from an export, the sequel is only the rest of the request.
- A plan completes a request from receipts. The member that wrote it has got one for each write. The pool had read those, but used them only before a root entry.

A node that lacks the entries after a pack uploads the pack all the same, and stores the sequel once it has them. To wait would risk 262,144 entries for the sake of one request.

**Cost.** An object of about a thousand entries for each pack. Earlier releases never list that folder.

**At full size,** three nodes of 0.5.0 took requests of 50 writes, and one uploaded its first pack to SeaweedFS. Every node was then destroyed, in two copies of that network.

| the bucket | the base | |
|---|---|---|
| as 0.5.0 left it | 262,095 entries | The plan named the request at 262,095 to 262,144. |
| after the nodes had run 0.6.0 for 5 s | 263,165 entries, all certified | The new nodes took a write, and the audit passed. |

**A wrong first try** stored that second sequel without a look at the bucket. It mostly differed from the first, since it ended at a newer certificate, and two fault tests failed.
`TestTwoRecoveriesInARow` kept a write that it meant to lose. In `TestOldHistoryLivesInRealBuckets` the deleted buckets came back, as we take it because SeaweedFS creates a bucket for a late upload. Both pass unchanged now.

**Rejected.**

| option | why not |
|---|---|
| End packs, or pad requests, so that none is cut | Positions, proofs and the names of full packs rest on the fixed size, and stored packs would still be cut. |
| Put the rest into the pack | 0.5.0 could not read it, and the newest certificate differs between nodes, which share buckets. |
| Use `tails/`, which has nearly the same format | A void tail makes the plan drop the snapshot of that size, and a tail must end with a certificate. |
| Write sequels into each node's archive too | The log and the base beside it have those entries. It would add a sync to every short pack, for a backup that takes only `*.pack` and so would miss it. |
| Let an order name a cut request | See below. |

## What is left

Some write of the request is in no source: no disk, export, sequel, later pack or receipt. That takes the loss of every node, and either a bare folder of packs or a bucket that no node of 0.6.0 has seen, or else damage to all copies.
The writes before the cut then become void, although the pool has their bytes (`request-in-no-whole-copy`). No base can keep them and the promise that an audit checks every signature:

1. The member [signs](../../../docs/formats.md#write-entries) the root of a tree over all the request's bodies. No entry stores that root, and the seal has hashes only of the writes that made no entry.
2. So a check needs the hash of the missing body. A receipt's path and a pack's index have hashes of whole entries, header included, from which that of a body cannot be had.
3. An Ed25519 signature cannot be checked without its message, and does not give it back.

Without a receipt, whoever can write the bucket could therefore have made those writes up. A receipt shows only that a majority of the voters vouched for one. Keeping it on their word would let that majority move any member's bill, and then lose the rest of the request.
An audit does pass a cut request beside an accepted loss. But it then reports a gap, and certified entries and a certified state follow. Here nothing follows, so the order itself would put unsigned writes into force. The frozen versions of `apply` refuse them, too.

The plan names the member, the request's positions and the first one that is missing, and nobody signs without `--accept-loss`. The member makes those writes again, like any [void write](../../../docs/recovery.md#void-receipts).
A second model, which had not written this, has checked it against `entry.Seal` and the signed message, and agrees. The unit that a member signs is the request, and only the lost machines held that whole.
Storing each body's hash with the request's first entry would make the first writes checkable, at 32 bytes a write, but changes nothing for what is already stored, and a sequel does better for the rest. So the case is listed as a limit.

**Tests.** `TestARecoveryFromABucketKeepsTheRequestThatAPackCuts` destroys three real nodes, recovers from a real S3 server and audits the result. `offload/sequels_test.go` checks the order of the uploads, and an earlier release's bucket.
`recovery/cut_test.go` has sound, damaged and void sequels, the receipts, and the plan's words for what is left.
