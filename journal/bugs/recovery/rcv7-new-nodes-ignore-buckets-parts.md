# New nodes called entries lost that lay in their buckets' short packs

**Found by** an independent test of the fixes to buckets, by a model.

It has the cause and the fix of [the kept entries in a void pack](ops7-kept-entries-stay-in-void-pack.md). The test is `TestPartsComeBackFromABucket`, and the tester's script holds.
