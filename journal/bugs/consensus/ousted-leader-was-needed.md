# An ousted leader stayed out of an election that only it could win

**Found by** 100,000 new seeds of the simulator, of which `TestSeeds` failed with 10008672.

**How it showed.** Of three voters, n1 gave up the lead because its line was too narrow, and n3 died 30 ms later. The first write after that took 2.02 s.

**Cause.** Such a leader abstains for 2 s, so that another voter wins. But its line has held entries back, so its log is the longest. It refused n2 its vote, n2 needed that vote, and both waited until the abstention had ended.

**Fix.** An ousted leader stands at once if it must refuse a campaign for its log, and the voters that it reaches are a quorum only with it. The first write now takes about 0.2 s.

A shorter abstention would have been simpler. But it would leave too little of the 2 s for an election between regions, and would let the old leader back in wherever the others are slow to agree.

**What stays.** The voters beside an ousted leader abstain too, and do not follow this rule. So the loss of another region in that moment may still cost the 2 s. That was not tried, and would be a case of `faults-in-a-row`.

**Test.** `TestAnOustedLeaderStandsIfNoOtherVoterCanWin` plays that seed.
