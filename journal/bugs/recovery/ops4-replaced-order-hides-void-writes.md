# An order that replaced another did not tell a profile of its void writes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members recovered twice, the second time from a longer log and with `--replaces`. A profile that had written in between was told nothing, and its feed had no way on.

**Cause.** The session's size was compared with the newest base, though the two belong to different eras. The cursor's era was in no order that the profile still had.

**Fix.** `installed.Era.Judge` compares at the first recovery in which two eras differ. An installation keeps the order that it replaces, so a cursor from under that can still be judged.
See [the account of the cursors](sdk4-cursor-misses-void-beside-tail.md).

**The same mistake elsewhere.** A profile that skipped an order was compared with the second base, and not the first. `recover install` also took a session that it could not read for an empty one, which is now in doubt.

**What stays.** A profile that never had the replaced order refuses such a cursor, but cannot say from where to undo.

**Tests.** `TestAProfileIsToldOfWhatAReplacedOrderHadGivenIt` and `TestJudge`. They call new functions, so the old behaviour is shown only by the script of this name.

**Cost.** One more file in the profile.

**It came back as a crash.** Once cursors had roots, the client looked for them in the present history even where their era had been replaced. Such an era has no base, and the client read its first checkpoint.
The old script found that before the release. `TestAReaderOfAReplacedRecoveryIsToldWhatToUndo` now has the case.
