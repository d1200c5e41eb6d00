# A retry filed a cancelled presentation again once one of its bills had changed

**Found by.** An independent test of trade on the real programs of 0.4.0, by a model.

**How it showed.** The same request, with the same `Idempotency-Key`, came before the checkers as a new instruction with no trace of the cancellation.

**Cause.** The client fills in the bills' present versions, and an instruction's id is a hash of the whole write. So one call gave several instructions.

**Fix.** A bill's history says at which position it reached each version. From that the client works out every write that the call would have made earlier, and reads
their instructions together. If it finds one, it answers for that, and sends nothing. It does so before it sends the presentation, since the demand may have been lifted too.

The first design was a new row from the reference to the instruction. That could exist only from version 5, and would have missed each instruction that was cancelled before the vote.

A call that gives other `bill_versions` is another request, and is filed as one. Clients of 0.4.0 still file again.

**Where else.** A certification takes its claim from the bill, and gets the same search before it is filed. If its demand has been lifted too, the repeat certifies
the new state, which changes nothing. Claims that rest on an entry in an accepted loss cannot be worked out. An event of a drawing takes the
drawing's bills, which never change, and a repeat guesses a drawing only while there is just one. All other blanks follow from the version that the call names.

**Test.** `TestACancelledCallStaysCancelled`, through each interface, and `TestARepeatFindsItsPresentationHoweverItsBillsHaveChanged`. Both fail on the old code.

**Cost.** A presentation that names its reference and leaves out versions takes one more linearizable read, if a bill has changed since its issue, and reads the pages of a long history.
A waiting presentation whose bill has changed must be made anew, under a new reference.
