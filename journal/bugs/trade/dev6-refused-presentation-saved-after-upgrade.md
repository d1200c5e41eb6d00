# A presentation that 0.4.0 has refused is saved under version 5 (open)

**Found by.** An independent test of [the fix for inherited credits](trade4-inherited-credit-takes-no-bill.md), by a model. That fix caused it.

**How it showed.** The same command exited 1 on nodes of 0.4.0, and 0 after the vote for version 5.

**Cause.** 0.4.0 called a write refused for good that the rules should have allowed. A refusal leaves no trace, so version 5 cannot tell its repeat from a new write.

**Why it stays.** To undo the fix would again keep a successor from drawing at all, which is worse. A new mark in the write could tell the two apart, and has not been tried.

**Test.** The script of this name is expected to fail.
