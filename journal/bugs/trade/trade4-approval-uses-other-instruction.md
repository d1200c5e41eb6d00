# The approval of a cancelled presentation used up another instruction

**Found by.** An independent test of trade on the real programs of 0.4.0, by a model.

**How it showed.** A presentation was cancelled, and another was filed for its bill's next version. An approval of the first saved it, and marked the second as approved.

**Cause and fix.** Those of [trade4-presentation-never-approved](trade4-presentation-never-approved.md). Version 4 must go on allowing such an entry, so there the leader leaves it out.

**Test.** `TestLawsOfDualControl` requires that each saved approval takes its own instruction from waiting to approved. The old code breaks that 66 times in its runs.

**Cost.** None of its own.
