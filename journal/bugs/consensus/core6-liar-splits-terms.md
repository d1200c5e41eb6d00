# A dishonest leader put half of the voters in a term that the others ignored

**Found by** an independent test of the core, by a model, with one changed node among real processes.

**How it showed.** With the liar shunned and dead, and all clocks right, nobody was elected for nine minutes. Restarts did not help.

**Cause.** A node ignores a term that is higher than the milliseconds since 1970, so that nobody can use the terms up. The date of its log counted as one of the clocks for that.
The liar gave half of the voters an entry that was nine minutes ahead, and then named a term of nearly that date.

The log's date was there for a node whose own clock is slow. The majority's clocks should have served for that, but the node dropped their pings too for their term.
That also explains a wiped voter that followed no leader after it had started in 1970.

**Fix.** The ceiling goes by clocks alone. A node reads the clock in a ping or a pong, whatever its term.

**Rejected.** A committed date differs between nodes too, since the leader chooses who gets a certificate. Following a term on the word of two members does not help when only one voter has been led astray.
A bound on each step lets the liar take many steps with one voter.

**Test.** `TestALateDateLetsNoLiarSplitTheTerms` and `TestAVoterWithASlowClockFollowsTheOthersToAHighTerm`. Both failed on the old code.

**Cost.** None without a liar. If one has raised the term to the ceiling, and most clocks are then put back past that time, elections wait until they are set.

**What remains** is `liar-and-fast-clock-split-terms`. A voter's own clock still counts, so a liar can lead one whose clock is fast past the others' ceiling. It is then ignored for as long as its clock was ahead.
It cannot go by the majority's clocks alone: a joiner, or a node that hears only its leader, does not know those. `TestAFastClockLetsNoLiarSplitTheTerms` is the expected failure.
