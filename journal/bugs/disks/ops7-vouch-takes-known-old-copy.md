# An operator could vouch for a disk that its own labels showed to be old

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node with its archive on a volume lost its counter, and its data folder was restored from before its last start. `node vouch --for disk` took the operator's word, and a saved write was lost.

**Cause.** The labels' numbers were compared only for a part with a volume of its own, to decide whether to wait. The command's own opening then gave all labels one new number.

**Fix.** Each opening compares the log's number with those of the list and of the node's other labels. If it is lower, the labels record the log's stamp, and `vouch` refuses a log that still bears it. The node itself heals such a log as before.

**Rejected.** A comparison in `vouch` alone would pass on the second try, or once the node had been started.
Comparing with the latest opening would refuse the true disk when it is put back, since the refused try is an opening too. So the labels also keep the number of the last opening with the node's own log.

**Where else.** A log from another node is remembered in the same way already. The numbers cannot expose a copy that was made since the last opening, and a node with no volumes has none.

**Test.** `TestALogStaysAnOldCopyUntilTheNodeHasStampedIt`. It uses a method that the old code lacks; the tester's script showed the bug there.

**Cost.** A power cut between two labels of one opening makes the log look old until the node next stamps it. If the counter is lost just then, the others must confirm the node. Labels get an optional field.
