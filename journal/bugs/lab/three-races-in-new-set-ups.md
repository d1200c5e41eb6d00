# Three tests failed now and then in their set-up

**Found by** runs of the tests on crowded cores, by models. No assertion, limit or load was changed.

| test | how it failed | cause | change |
|---|---|---|---|
| `TestAClientWhoseGuideHasRetiredFindsItsDirectWay` | It waited for a node that it could not reach. | It took for granted which nodes the client's detours lead to. | It asks which node one leads to. |
| `TestStatesDamagedInTheSameRowsPastALossMendFromABucket` | The node never read its bucket. | By inference, a peer mended it first, now that peers keep snapshots of their own. | It removes those, so that the bucket has the only one, as before. |

The third, `TestTwoRecoveriesInARow`, had met [a bug of the product](../recovery/void-pack-among-true-ones.md).
