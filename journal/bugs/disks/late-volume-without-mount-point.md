# A late volume was not waited for if its mount point was missing too

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two nodes of three in turn made `data/` on the root disk, and advanced their counters. With their volumes back, both were `old-disk`.

**Cause.** The check passed over a part that did not exist, whatever `data.volumes` listed.

**Fix.** It waits if the list has the part as a mount of another device, or comes from 0.2.0, which cannot say.

**Test.** `TestAVolumeWhoseMountPointIsMissingTooIsWaitedFor`.

**Cost.** An operator who gives up such a volume must remove `data.volumes`, as the node's message says.

**Without the fix.** A review by another model took it out, and the test failed.
