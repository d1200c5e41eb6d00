# An operator could vouch for a copy of another node's disk, and a saved write was lost

**Found by** an independent test of the operator's tools, by a model, on release 0.4.0.

**How it showed.** Of three voters n3 was down, and n1 and n2 saved a write. Then n1 was down, and n2 had lost its data and its counter. Its operator copied n3's data folder
into place, and ran `node vouch --for disk`, as `lost-counter` advises. The command agreed. n2 and n3 elected a leader, and a linearizable read gave the value from before the write.

**Cause.** The folder's label named n3, but opening the folder gave it n2's label without a word. A blank counter then takes any stamp on the operator's word.

**Fix.** A label that replaces another node's now keeps that node's name, and the stamp that the log bore (`datadir/lender.go`). Each opening carries this on for as long as the log's stamp
is of the same counter. `node vouch --for disk` refuses while it lasts. It ends by itself once the node has caught up and stamped the log, or when the disk goes back to its own node.

**Rejected.**

- To look at the label only in `node vouch`. One start before the command would have wiped the fact out, and `lost-counter` shows only after a start.
- To wipe the stamp of a foreign log. A disk that was mounted on the wrong machine by mistake would then be of no use to its own node.
- To end the fact at the next start whose counter trusts the disk. A node that ran for months and then lost its counter could not have been vouched for.

**Looked at too.** `--for volumes` relabels a volume of another node, and now keeps the same fact. `--for counter` trusts no disk, so it stays allowed. A counter that still exists
tells a foreign stamp by itself. An unproven disk is compared with every voter's log before it counts.

**What no label can show.** A copy whose labels come from a release before 0.4.0, a folder that 0.4.0 has already relabelled, and an old copy of the node's own disk.
There the operator's word is all there is, and the manual warns of that.

**Tests.** `TestNobodyCanVouchForACopyOfAnotherNodesDisk`, on real nodes, failed on the old code at the first vouching. It also starts the node between two attempts.
`TestALogStaysAnotherNodesUntilThisNodeHasStampedIt` passes one folder among three nodes.

**Cost.** The label has one more field while the fact lasts, which 0.4.0 ignores. Such an opening reads the log once more.
