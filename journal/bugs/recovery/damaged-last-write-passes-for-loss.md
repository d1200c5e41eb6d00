# A damaged last write could be signed away as an ordinary loss

**Found by** [a check](../../checks/history-of-0.6.0.md) by a model that did not write the code.

**How it showed.** The last write of the only pooled export had one wrong bit. `--accept-loss` was enough to make it void, and nobody was told to look for another copy. The same damage one write earlier needed `--give-up`.

**Cause.** The plan excused that case, on the argument that no better plan can exist. But any sound copy of that entry gives one, as for every other write.

**Fix.** The exception is gone. A source that has committed any write past the base must be given up by name, unless that is only the end of a pack which no root entry follows.

**Test.** `TestADamagedLastWriteMustBeGivenUpByName` replaces the test that demanded the exception. It also shows the better plan.
