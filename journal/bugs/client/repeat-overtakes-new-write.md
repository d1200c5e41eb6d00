# A valid write was given up because an old repeat followed it

**Found by.** The fault suite's `valid-writes-saved`, in `narrow` and `reroute`, as a model worked on elections.

**How it showed.** With the majorities up, 27 and 31 valid writes of two runs of `narrow` ended as "a later write on the same document or
key has been saved first".

**Cause.** A regression of [lost-reply-reorders-request](lost-reply-reorders-request.md). After a lost reply, any later duplicate on the key counted as the lost
copy's work. But a caller can repeat a write that was saved long ago, and the client puts both in one request.

**Fix.** The first entry of a request lists the writes that it left out, and comes with the duplicate's receipt. A write is overtaken only
if that list has it, or the client cannot see the list for a reason of its own.

**Test.** `TestAWriteIsNotSentAgainBehindALaterOneThatALostCopyHasSaved`, whose fake node now gives that list. Two more runs of `narrow`
with seed 400003 kept that promise, and still broke the 2 s bound.

**Cost.** None.

**Options and wrong turns.** Comparing the duplicate's position with what the client had seen before would miss a write that another client
saved a moment earlier.

**Since.** [A rule at the leader](order-guesses-end-valid-writes.md) has replaced what the client did here, and a model test its scripted tests of a lost copy.
