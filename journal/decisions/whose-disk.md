# Whose disk, and which process

A copy of a peer's `data/` forked a ledger of three nodes, and both receipts verified. A stamp was two small numbers, every node counted
from 1, and any stamp not behind the counter passed. The counter's file was named after the node alone, so a trial ledger could move it.

## New stamps

| option | why not, or why |
|---|---|
| An owner file in `data/` | A copy of `ledger/` alone gets past it. |
| The node's name in every frame | A new format for frames and bases. |
| **Each counter numbers its starts from a random point** | No format changes, and a lost counter did this already. Two nodes collide once in 2^32. A frame grows by 7 bytes. |

## Stamps of 0.1.0

Nothing on such a disk names its node. The vote does only until the next election. Yet a majority must resume from these disks, because old
and new nodes do not link, so every upgrade is such a resumption.

| option | what was wrong |
|---|---|
| Trust a stamp within the 32 syncs that a disk may be ahead | At a low rate all nodes sync in step, so a peer's stamp often fits. Kept as a first filter. |
| Demand that it equals the counter | A kill under load leaves it ahead. |
| Refuse two nodes with equal disks | Idle followers may be equal by right, and an older copy is not. |
| Always compare logs with every voter | Safe, but an upgrade would need every node, where it should need a majority. |
| Go by the files' times of change | Quick, and no tool sets those back. But a network that is moved as a whole would never resume. |

The last two are combined: a folder that has stayed is trusted, and one that has moved is compared. With the released binary, a network that
was killed under load resumed on two of three nodes in place. A copy of it waited for the third, and then resumed.

At first that copy was trusted at once: copying the counter last had made it look newer than the folder. The time of the platform's key now gives that away.

**Two mistakes in the comparison.** Seed 1212 of 2,000 confirmed a node on a pong that answered its previous start, so pings now carry the nonce.
And a review found that a wiped voter's empty log counted as a witness, so pongs now say whether the disk is sound.

## A copy that runs beside its original

A new start closed the old start's link, so two processes took the link from each other, and both were confirmed. Start numbers cannot tell them apart,
since a copied counter hands out the same ones. "The first one stays" fails when the copy came first, and delays a restart behind a dead link. "Only link
to what answers at the address" would cut off nodes that can only dial out. So the address decides, but only between two rivals. A process is called a copy only if it
greets both before and after another has answered there, which rests on no timeout. It then spoils its own counter, or its next start would trust a stale disk.

## A stop under load passed for a copy

A folder of 0.1.0 was taken for a copy if both a log and a base had changed after the counter. But a node that is stopped under load writes a
last frame that needs no signature, may be zeroing a spare log, and then saves its bases. On real upgrades that hit 5 of 24 nodes stopped with SIGTERM, and none
that were killed. It halted 1 of 3 upgrades in which only a majority came back, and stalled all 3 rolling ones, since such a node did not count towards the new majority.
Now a spare log does not count, and a log may change within a second of the counter if the bases follow it. A copy would have to come as soon, and in that order.

## What follows a vouch

- After `volumes`, the node goes on with the folders that it finds, and catches up like any node with an empty or old disk.
- After `disk`, it trusts that folder, and votes by it.
- After `counter`, it votes only for a log that has all that its counter remembers, and counts once it has caught up with that log.

The command refuses a statement that the counter or the labels show to be false, as for a copy of another node's `data/`, and one that the node does not need. Your statement holds until the node counts again.
