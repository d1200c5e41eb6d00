# One operator that lies can undo saved writes, or fork the ledger (a limit in an odd set of voters)

**Known from** the design. Until this test it had only been reasoned.

**How it shows.** n1 and n2 save a write without n3. Then n1 dies, and n2 votes for n3 though n3 lacks the write. n3 wins, and its log has that position free.
A leader that lies can likewise have two majorities sign two histories, or leave out the votes against itself.

**Why no fix exists in this protocol.** A receipt needs a majority, and two majorities may share only one voter. All that ties the second to the first is that voter's word.
To n3 the run is the same as one in which n1 died before the write reached n2, and there n3 must win, or one crash would stop the ledger.

**What it would take.** Quorums that share more voters than may lie, such as 5 of 7 against two liars, and elections that carry signed proof of each log.
That is another protocol and another rule for receipts, and 7 voters would then survive two crashes, not three. It was not built.

**What holds.** The liar cannot forge a member's write, and the two receipts prove the fork.

**Test.** `TestOneVoterThatLiesInAnElectionUndoesNoSavedWrite`, in the simulator, is expected to fail. It does not play the lying leader.

**Fixed in 0.4.0 for an even set of voters,** by [marks and proved elections](../../decisions/marks.md). In an odd set it is still the known issue `lying-voter`.

[A second reader](../../checks/limits-of-liars.md) has tried to refute the argument, and says what the defaults do.
