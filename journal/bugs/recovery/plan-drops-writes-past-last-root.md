# A plan dropped the writes after a bucket's last root entry

**Found by** [a check](../../checks/history-of-0.6.0.md) by a model that did not write the code.

**How it showed.** A pack ends at a fixed size, so mostly between two root entries. If nothing else was pooled, the base ended at the earlier one, and the saved writes after it became void. The plan listed that loss.

**Fix.** The base ends with the pack's last whole request that is valid. Orders and verifiers needed no change: an order names its base by the tree's edge, and a kept write's receipt leads to that edge.
A first patch did only that, and was unsound in three ways:

| what relied on a last root entry | now |
|---|---|
| A later plan called such a base's file cut short, and dropped the writes again. | The file has an end mark with the root of the whole tree. Other bases have none, so their files are unchanged. |
| The state commits only at a root entry, so the plan read the lineage from before those entries and the roster from after them. | It reads both at the tip, as `apply` does for the order. |
| A member signs its request, but not its place or its date. Whoever can write the bucket could reorder the last requests. | Entries that contradict a pooled receipt are not taken. Unless a receipt proves the last entry, the signers must accept the end unproved. They had to accept its loss before. |

**Rejected.**
- To take only writes. A clock entry among them would have cost all later ones.
- To take only what a receipt proves. The members that hold the receipts need not be those that plan.
- To take the end of a disk's log too. No certificate can cover entries that no root entry follows there, so none was saved.

**Limits.** A request that the pack's end cuts in two [needed a further fix](request-cut-by-a-packs-end.md).
That the end is unproved is the planner's word, as the list of losses is. A signer's own receipts are compared with the base as before.

**Tests.** `TestAPackThatEndsWithAWrite`, `TestThePacksLastWriteIsNotTakenAgainstAReceipt` and `TestAPlanFromABaseThatEndsWithAWrite`. No test has a change of voters among those last entries.
