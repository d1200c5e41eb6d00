# A presentation that 0.4.0 has refused is saved under version 5

**Found by.** An independent test of [the fix for inherited credits](trade4-inherited-credit-takes-no-bill.md), by a model. That fix caused it.

**How it showed.** The same command exited 1 on nodes of 0.4.0, and 0 after the vote for version 5.

**Cause.** 0.4.0 called a write refused for good that the rules should have allowed. A refusal leaves no trace, so version 5 cannot tell its repeat from a new write.

**Fix.** On a ledger that began before version 5, the leader declines such a presentation unless its reference begins with `own-bill:`. Its "not now" says so. A repeat of one that is saved still gets its receipt.

**Options.** A new field in the event would need a vote, and a flag in every client. The reference is already the caller's own choice everywhere. To undo the first fix would again keep a successor from drawing at all.
Asking for the mark only on bills that have not changed since version 5 would be narrower, but no row says where that version began.

**Cost.** A preview does not know of the objection, and a leader of 0.5.0 does not make it.

**Test.** `TestAPresentationThat040MayHaveRefusedNeedsAMark`, and the script of this name, which was expected to fail.
