# Three tests failed now and then in their set-up

**Found by** runs of the tests on crowded cores, by models. No assertion, limit or load was changed.

| test | how it failed | cause | change |
|---|---|---|---|
| `TestAClientWhoseGuideHasRetiredFindsItsDirectWay` | It waited for a node that it could not reach. | It took for granted which nodes the client's detours lead to. | It asks which node one leads to. |
| `TestStatesDamagedInTheSameRowsPastALossMendFromABucket` | The node never read its bucket. | By inference, a peer mended it first, now that peers keep snapshots of their own. | It removes those, so that the bucket has the only one, as before. |
| `TestTwoRecoveriesInARow` | In 2 runs of 25 the plan rightly objected to a pack far past the gap. | **Not shown.** | See below. |

The drill removes a bucket's later packs, and some pack stayed. Our first guess was a void pack that can be told only beside the true one, so the drill now removes packs until none is left.
But in 17 runs it never needed a second pass. The other guess is a killed node's last upload, which arrives after the listing. The bucket now stores nothing meanwhile. We have forced neither cause.

[A second reader](../../checks/later-fixes-tested.md) found the other changes as strict, but the repeated removal narrower: it would also take away a void pack that a plan cannot tell from a true one. That case has no test of its own yet.
