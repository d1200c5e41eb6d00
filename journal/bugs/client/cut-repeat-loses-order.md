# After a lost reply and a repeat that was cut short, a write passed a later one

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** The earlier of two writes on a key was saved 300 entries after the later one, in 5 runs of 6.

**Cause.** A regression of [repeat-overtakes-new-write](repeat-overtakes-new-write.md). The lost copy's first entry was answered in the second copy, and so was not in
the third. Only a write that gave up was counted as leaving a request.

**Fix.** `noteLostCompany` marks each write that such an entry lists, when the rest of the request goes again.

**Test.** `TestAWriteStaysOvertakenWhenTheFirstEntryOfItsLostCopyHasLeftTheRequest`, and the find's script.

**Cost.** None.

**Options and wrong turns.** This is the third fix in a row to the order after a lost reply, each of which left a case. The rule has no
model test over all orders of copies, cuts and give-ups, and needs one.

**Since.** [A rule at the leader](order-guesses-end-valid-writes.md) has replaced what the client did here, and a model test its scripted tests of a lost copy.
