# A node did not start after the runbook's move from a full disk

**Found by** an independent test of the runbook, on real file systems, by a model.

**How it showed.** Another program had filled the disk to its last block. After `data/` was copied and mounted over, the node still exited with 4, since it could not write `data.volumes`.

**Cause.** That file lies beside `data/`, and the runbook kept the old data under the mount, so it freed nothing.

**Fix.** In the runbook, which now syncs and compares the copy, and empties the old folder before the mount. That also leaves no old copy under the volume.

**Not done.** Starting without the note. The node would then not wait for that volume when it is late.

**Test.** The tester's script, with the new steps, passes with and without the other program. It needs mounts, so no Go test plays it.

**Cost.** The old folder is no longer there to go back to.
