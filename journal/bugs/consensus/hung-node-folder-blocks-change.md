# A leader whose own folder hung blocked a change of nodes

**Found by** an independent test of the core, by a model.

**How it showed.** The leader's data and platform folders were sound, and the disk of its node folder hung. A voted change of nodes never finished.

**Cause.** Whoever learned a directory also saved it, and so the links to the new node waited for that disk.

**Fix.** Only the goroutine that keeps the proof saves it. It did so already after a failure.

**Test.** `TestADiskThatHangsKeepsNoDirectoryFromBeingLearned`.

**Cost.** A node that is killed just after it has learned a directory learns it again.

**Without the fix.** A review by another model took it out, and the test failed. The last save, as the node stops, has no test of its own.
