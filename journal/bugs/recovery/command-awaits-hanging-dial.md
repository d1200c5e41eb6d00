# After a recovery, each command waited 2 s for a node whose dial hung

**Found by** the model that made [the fix before this one](rcv7-commands-wait-for-old-checkpoint.md), as a cost of it.

**How it showed.** Three recovered nodes lacked a profile's last checkpoint, and one was paused. Each `record put` took 2.04 to 2.08 s.

**Cause.** `Close` stopped waiting for that checkpoint only once every node's first dial had ended, and a hanging dial outlasts the whole wait.

**Fix.** A node that is not up after `dialPatience`, which is 1 s, counts as out of reach. Nothing is noted, so the next command asks again.

**Where else.** The only other user of `triedAll` calls entries lost. That is an answer, so it still waits for every dial.

**Test.** `TestCloseAwaitsTheHistoryOfAFarNodeButNotOfOneWhoseDialHangs` failed on the old code. On the same real nodes the commands now take 1.06 to 1.08 s, and 0.04 s with none paused.

**Cost.** If only one node has the history, and its dial takes 1 to 2 s, a short command now misses the warning of a dropped fork. A node that is 180 ms away still gives it.
