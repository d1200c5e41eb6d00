# A test damaged a bundle that one node still had in memory

**Found by** a run of CI, in which the loss that `loseFirstEntries` sets up never came. Two cures were added, and neither cause was shown.

**Cause.** A node drops a bundle from memory only when it opens another, and only if it has finished saving a base past it. The test waited until the base's file had changed, which comes before that.

**Forced.** In a patched build, one node stalls at the end of its first base until the writes pause. The test then failed as it had in CI, with both earlier cures in place.

**Fix.** The test waits for two bases in turn, since the second proves that the first is done. The 1,200 extra writes are gone, and a node that still gives the damaged entry fails the test at once. It passes in the patched build.

**Seen again** once in 0.6.0, with another cause, which also lay in the test. It damaged the running nodes one after another, and reads each one's 45 MB of packs to find the place.
The scrub's second pass begins 10 s after a node's start, at position 0. On that host the set-up took just as long, so two nodes found their damage and fetched the bundle from the third, which had none yet. The logs show both warnings at 10 s, and none at the third node.

With a wait before the third node's damage, the test failed with the same logs. It now pauses the nodes while it damages them, and passes with that wait.
