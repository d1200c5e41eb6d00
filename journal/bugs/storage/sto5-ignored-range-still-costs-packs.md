# Behind a proxy that ignored Range, a node still gave up sound packs

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A node gave up its pack and uploaded it eight times in 100 s. With such a proxy at every node, `status` called the history lost.

**Cause.** [An earlier fix](field4-ignored-range-called-tampering.md) made such reads fail. But the probe read from offset 0, which works, so the failures were blamed on the pack.

**Fix.** The probe reads from offset 1, so the bucket counts as down.

**Test.** `TestABucketFailsItsProbeBehindAProxyThatIgnoresRanges` failed on the old code.

**Cost.** None.
