# A member's new node gave up its remote packs at the moment when it replaced the old one

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** n4 shared the bucket of n3, as the manual advises, and was whole. During the vote that swapped them it released every remote pack, and had to read the whole history again.

**Cause.** Between the transition and the handover the directory lists both nodes as voters. Two voters must not count one bucket twice, so n4 yielded by name.

**Fix.** A node gives up remote packs to another node of its own member only if some set has both: the present one, the next or the target (`lastingRivals`). A majority is always one of a single set, so none counts that bucket twice.
For new drops the strict rule stays, so the node that yields drops nothing more until the handover. A node with no state cannot know the sets, and goes by the strict rule too.

**Test.** `TestANodeKeepsItsRemotePacksWhileItReplacesTheOneWhoseBucketItShares` failed on the old code.

**Cost.** None.
