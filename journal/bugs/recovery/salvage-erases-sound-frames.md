# A node that gave up a damaged log erased the sound frames after the damage

**Found by** a model's review of what the ledger lets go. It has been shown in a test of the ledger and the plan, but not as a loss on real nodes.

**How it showed.** A log was damaged in the middle, and an export had that write. Once the node had given the log up, a plan from both lacked the later writes, which had been sound.

On real nodes I damaged the logs of three of four voters in the middle, at the end, and at both, and started them. Either writes went on with nothing lost, or the ledger
halted and every sound frame stayed. One trial seemed to show the loss, but its own damage had hit the frame that I took for sound.

**Cause.** A node gives up a damaged log as soon as it has entries or a snapshot to store. It has not caught up by then. If its source is destroyed in between,
the frames that it erased may have been the last copies.

**Fix.** Before it gives a log up, for entries or for a snapshot, the node copies the sound frames that it drops into `ledger/N.dropped`. A recovery reads them like any
other run of frames. The first start after the node has been stamped again removes the file. I did not make the node wait instead, since taking entries from
each other is how such nodes often come back with no recovery at all.

**Where else I looked.** At the other callers of `erase`. They remove a torn frame, a tail that a leader has replaced, or a log that a committed snapshot has passed.

**Test.** `TestSoundFramesThatANodeHasDroppedServeARecovery` fails without the fix. A real node made the file, caught up, and removed it at its next start.

**Cost.** One more synced file, no larger than the log, when a node gives up a damaged log. Release 0.4.0 passes over that file.

**Left.** The nodes do not use those frames themselves, so such a case still takes a recovery.
