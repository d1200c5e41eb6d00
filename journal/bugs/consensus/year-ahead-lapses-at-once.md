# A start that was a year fast made deadlines pass against a right member

**How it showed.** In the simulator, before version 6 was released. The voters and a signer started a year fast, and one member with a right clock was connected. A deadline that was 300 days away passed at once.
Version 5 first took no writes for 25 minutes, in which the clocks could be set.

**Cause.** It took two members to hold a lapse back, however long the jump.

**Fix.** For an hour after a jump of over a day, one is enough. That covers every wait of version 5, and writes with no such deadline go on.

**What is left.** With no right member connected, the run is the same as the end of a year's outage, after which nothing may wait. That is part of [the limit](../../decisions/voters-clocks.md#the-limit) `signer-and-voters-wrong-together`.

**Tests.** `TestOneRightMemberHoldsALapseBackWhenVotersAndASignerStartFarAhead` and `TestOneSlowMemberHoldsALapseBackOnlyForAWhile`.
