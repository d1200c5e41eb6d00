# Recovery orders

**Problem.** Once a majority of the voters had lost their platform counters, or had lost disks that alone held signed entries, writes stopped for good.
Two counter files of three were enough. The manual's only advice was a new ledger, which carries no bill over. The test `majority-of-disks-lost` showed it.

**Decision.** The members sign an *order*, which names a *base* (the best log that survives) and a set of new nodes. The order is the entry after the base.
To the new nodes it is what the genesis was to the first ones: they are installed with it, and it is committed without a certificate. So consensus has no new rule.

## Why it opens no new way to fork or to fool

This was written before the code. An order lets a set take over without the signatures of the set before it, which is exactly what a forger wants.

| who tries | what | why it fails |
|---|---|---|
| a timeout, an operator, a minority | starts a recovery | No code makes an order by itself. `apply` wants the governance keys of members that meet the rule of every kind of proposal, and that own a majority of each set that is in force or voted for. Those members could replace every node by a vote anyway. |
| leavers, or thieves of replaced keys | sign an order on an old base, where their keys still counted | `apply` cannot tell, since that base is a true prefix. So **no order is believed for its signatures**. Nodes, profiles and verifiers take one only by hand, with a fingerprint that they got as they got the ledger's id. A link that names any other order gives no verdict, and a follower refuses its entry. |
| anybody | sends a receipt with an order of its own | The same. The file alone gives no trust. |
| the member that gathers the signatures | passes off a plan that too few have signed, under the fingerprint that all have seen | The fingerprint covers the members' keys and the number needed, and every verifier counts. It also covers the lineage, so no earlier order can be slipped into the file. |
| that member | makes two orders of one plan, with different signatures | Both name the same nodes, and a node is installed once. Only one can get a majority. |
| one member | has two plans signed | Both groups of signers own a majority of the old set. If that set bears a dishonest member, they share an honest one. A profile remembers what it has signed, and signs another plan only if that has the same new nodes, or ends the first plan's nodes as it ends the old ones. |
| the planner | picks a stale base, to undo a write | Each signer compares the base with its own session, lineage, disks and receipts, and refuses unless it accepts the loss in so many words. |
| the planner, with a fork or a retired set's keys | offers a longer base on another history | The plan shows no root below its last certificate, and at first a review missed this. A signer now hashes the base's file, and compares the roots of its own evidence. |
| the planner, who led last | adds entries to the base | They must pass `apply`, so they are signed writes that a leader could have appended. None is dated past the order, whose time each signer compares with its clock. |
| the planner | lies about the base's checkpoints, so that a void receipt would verify | Each operator replays the base before its node is installed, and so does `audit`. No honest node runs under such an order. |
| signers whose old nodes live on | let the old set commit | The signers own a majority, so this takes a false declaration. It fools only those who lack the order. For the others such a receipt is void, and names the nodes that signed it. |
| a new voter | feeds the others the old set's later entries | The order is committed, and no log is truncated below its commit. |

What stays: a verifier that has not heard of the order takes a void receipt for valid, as one without an anchor takes a retired set's. Nothing offline can change that.

## Which receipts are void

The first idea was "those whose certificate is longer than the base". It is wrong both ways.

- A write in the base may have got its receipt under a later certificate, which no surviving log reaches. That receipt should stand.
- A survivor's uncertified tail may be that of a deposed leader, while the lost majority committed other entries at the same positions. Their receipts are no longer than the base, and must be void.

Dropping the uncertified tail would cure the second, but a follower stores a certificate only with its next sync, so the tail nearly always holds saved writes.
So the order holds the base's *edge*, the roots of its largest complete subtrees. The path of any receipt whose tree contains such a subtree passes through that subtree's root,
which decides the matter with no trust in the old set. For shorter certificates the order lists the base's last certified checkpoint and each one after it.

A first version also let a receipt pass if only its position was below the certified size. Such a receipt has no checkpoint to join to an anchor, so it skipped that check,
and the old set's keys could have forged an old entry even for a verifier with an anchor. The rule is gone. The price is that a true entry's receipt is void if its
certificate lies on a branch that rivals the base's tail. `receipt POSITION` gives a new one, and a plan drops a tail that a pooled certificate contradicts.

## Options that were dropped

| option | why not |
|---|---|
| The order as an uncommitted tail, which the new set's first certificate commits | A false leader could make a follower truncate it, and the old set would be in force there again. |
| Surviving nodes keep their keys | Their signatures from before the order could still complete an old certificate, and their marks lie past the base. New keys need no argument. |
| End the base before an uncertified vote or transition | It would void a revocation of a key that a survivor holds. Such entries carry the members' signatures, and the signers must own a majority of every set that they name, so nothing is gained. An order simply takes the place of an unfinished transition in the lineage. |
| Orders that spread by themselves | See the leavers above. |
| A verifier that checks the signatures against the genesis | Keys are replaced over ten years, and founders leave. |
| Open a pooled disk in place | A ledger writes as it opens. The pool opens a stand-in, with copies of the log and links to the packs. A 0.3.0 disk's files and modes were the same afterwards. |
| Move a cursor past the base back by itself | Its reader has acted on void events. It is refused instead, and told the cursor with which to go on. |
| Pass the installed orders to every function that verifies | A link that a `Trust` has checked carries its order in a field that no file or message can set. So the SDK's receipts and anchors still verify from the ledger's id, and only code that reads a file had to change. |

## A base that starts at a state

The first version always replayed from the genesis. In the simulator, 78 of 600 seeds then ended with a pool that lacked entries, since a survivor had come from a snapshot or had an empty disk.
Nodes that keep their old history in buckets would make that common. So if the pool has a hole, the base starts at a survivor's state, checked against a certified root entry as a joiner's is.
That trusts the old set for the state, and a signer cannot compare older roots. So it is only the fallback, and each signer must accept it.
Such a base carries no older entries. Tying stretches between holes to the tree is what buckets, packs and `node fill` do already.

## What was measured

These are single runs on shared cores.

| | |
|---|---|
| 4 of 7 and 7 of 12 destroyed under load | Each base had 26 entries past its last certificate, and none of about 2,000 receipts was void. |
| 8,600 random seeds of the simulator | None failed. Of the 573 recoveries in the first 600, 115 fell inside a transition, 226 had a tail that no quorum had signed, and 48 lost certified entries. |
| the drill for 3 nodes, from an export of 3 million entries | 27 s and 1.2 GB. The first start took 10 s, of which 5 s are a vain wait for a snapshot. |
| the same ledger, from a state | 18 s and 0.3 GB. The first start took 0.3 s. |

**Left undone.** An installation throws away the state that its check has built, and the node builds it again. The simulator has no state on disk, so only the fault suite starts a base at one.

## Details that the manual leaves out

### The pool

- The plan takes each stretch from whichever source has it, and committed entries outrank a log's uncommitted end. It needs some tens of megabytes in `TMPDIR` for each disk. A bucket lacks up to 262,143 of the newest entries.
- The plan takes the fewest signers that suffice, and adds each owner of a new voter whose counter must be checked. It objects to each disk whose counter it has not read. If the owner is a signer, only that member sees the objection.
- A base that starts at a state takes damaged rows from the pool's other states, or works them out from an older one. It carries each pooled disk's newest history, back to the start of its last full pack, and the hashes of all earlier packs.
- A base keeps a request only whole, since its signature covers all its writes. A bucket has the rest of its last request, but a bare folder of packs may not, nor a bucket that only 0.5.0 has used.
- A receipt can be invalid though the base holds its entry. Its certificate may cover entries that a deposed leader's have replaced in the base, or may be one of over a thousand that the order had no room to list. An anchor or export that ends there must be made again.

### Cursors and forks

An order that gives up one side of a fork names a position up to which both sides are the same, and every cursor past that counts as past the base.
The members may not have known of a fork, and the last entries of a base may be a deposed leader's. So a cursor carries the root at the end of its page and some earlier ones, and any profile can compare those with the new nodes'.

- A cursor goes on if the root of its page matches, on whichever side it was. Otherwise its reader keeps only what lies under the newest root that matches, and the error says that later events *may* be void. Undo them all the same, and the feed gives the saved ones again. That can be a whole page. It can be 16 times what was lost if a gateway has not itself given that cursor since it started.
- A session, and a cursor of 0.5.0, have no roots of their own, so the profile keeps some. They count as past the base if one of those differs, or if they lie in its uncertified end and no root vouches for them.
- A profile's roots show no fork that began after the last of them within the base. If you find a fork that the order does not name, have the readers of such cursors undo from where it began.
- All that was read under an order is void once another order has replaced it.
