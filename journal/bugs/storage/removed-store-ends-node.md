# A node exited when the store's folder was removed under it

**Found by** an independent test of disk faults, by a model.

**How it showed.** At the next flush the node exited with `no such file or directory`, and a stray `invalid argument`.

**Cause.** Only reads took a missing file for damage. The stray line came from closing a file that was never opened.

**Fix.** Every failure of a flush, merge, manifest or pin passes through `Store.fail`, which now takes a missing folder for damage. A fetch whose
`incoming/` is removed starts again, with the same snapshot.

**Tests.** `TestARemovedStoreIsDamage` fails on 0.2.0. `TestAFetchOutlastsTheRemovalOfItsFolder` covers the fetch.

**Cost.** None.
