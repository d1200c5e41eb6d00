# After a lost reply, a write was saved behind a later one whose call had given up

**Found by** an independent review of the latest fixes, by a model.

**How it showed.** Two writes on one key shared a request. The first was "not now" and the second saved, the reply was lost, and the second call's context ended.
The first was sent again alone, and saved last.

**Cause.** A write that has given up is taken out of its request. The leader and the client then saw no later write that might have been saved.

**Fix.** Before a request goes again, the client ends each write of it that comes before one on the same subject that has ended with `MayBeSaved`. It ends as unknown,
with the rule `busy`. That covers a deadline, a cancelled context and a gateway's caller that hangs up. To keep the later write in the request would have given an
exact answer, but could save a write after its caller had given up, and past the `Until` that it was told.

**Test.** `TestAWriteIsNotSentAgainWithoutALaterOneThatHasGivenUp`.

**Cost.** Such a write ends with `MayBeSaved` before its own deadline, also if the lost copy has saved it. Its caller has to repeat it to find out.

**Since.** [A rule at the leader](order-guesses-end-valid-writes.md) has replaced what the client did here, and a model test its scripted tests of a lost copy.
