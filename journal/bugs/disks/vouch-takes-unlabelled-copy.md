# An operator could vouch for another node's disk if the copy lacked its labels

**Found by** the model that made [the fix for labelled copies](ops4-vouch-takes-another-nodes-disk.md), by reading.

**How it showed.** A folder with a stamped log and no label was given the node's own, and so passed for the one that it last ran with.

**Cause.** No label counted as no other owner.

**Fix.** Every release leaves a label or a mark in a folder that it opens. A log that comes with neither, and that the node's counter does not know, is now of an unknown node until this one has stamped it. `node vouch --for disk` refuses it.

**Test.** `TestALogStaysAnotherNodesUntilThisNodeHasStampedIt` has the case, which failed on the old code.

**Cost.** A node whose counter and both labels have been deleted cannot be vouched for. The others confirm it, or the members recover.

**What is no bug.** The cases that no label can show have the very bytes of a folder for which vouching is promised to work. There the operator's statement is the evidence, and a false one is outside the promises.
