# A node exited instead of rebuilding its state, if its disk was slow too

**Found by** a model's review of the code, and then shown on real nodes.

**How it showed.** The node exited with `the store cannot be locked; is another process using it?`

**Cause.** After any failure, `Close` waited only a second for the store. The next session then opened a store at the same path, while the old one was still writing.

**Fix.** `Close` waits to the end after the failures that lead to a new session: damage, and a removed folder. The second's grace is left for those that end the process.
A damaged store still flushes, since the state that is set aside may be needed.

**Test.** `TestCloseWaitsForADamagedStoreOnASlowDisk` fails on 0.2.0.

**Cost.** A node whose damaged disk hangs for good now stays in `opening`, as one with a hung disk and no damage does, where it used to exit.
