# A node that had lost its genesis could not be given it again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `found install` exited 1 with "just start it", and the node did not start without the file.

**Cause.** A missing genesis counted as a first install, which founds the disk, and that is refused once a node has run.

**Fix.** A node whose folder, counter or disk shows that it has run gets only the file. Its disk is not stamped.

**Test.** `TestANodeThatLostItsGenesisIsGivenItAgain`.

**Cost.** None.
