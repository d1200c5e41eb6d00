# A retiree went back to "keep it running" once its platform key was dropped

**Found by** an independent test, by a model, which saw it once.

**Cause.** Its bulk connections were refused, so it heard no voter. Nor could a voter have fetched history from it.

**Fix.** On a bulk connection a retired node is known by its keys alone. It was already given nothing there but what the other node holds. It gets no link.

**Test.** `TestOnlyARetireeIsHeardOnADroppedPlatformAndItGetsNoLink`. The case was not run again on whole nodes.

**Cost.** Dropping a platform key or code version no longer shuts a retiree out of the count of copies.
