# Padding paid for a flood's work, so one member or leaver still took the whole leader

**Found by** an independent review of the leader's accounting, by a model.

**How it showed.** Requests of 100 denied votes and 900 writes that the turn never reached made two other members, at 25,000 writes a second, wait 2 s at the median and 10 s at most. There were 2 elections, and the flood made no entry.

**Cause.** A batch was credited 30 µs for each unit of its whole weight, up to 91 ms for a turn of 40. What was left over also paid off earlier debt.

**Fix.** Only saved writes earn credit, a batch gets 10 ms of it at most, and it pays only for that batch. The first rule alone is not enough: 900 cheap writes that are saved would pay for a whole turn.
The case now gives 0.5 s at most and no election, from a member or a leaver, as it does with no padding.

**Tests.** `TestNoPaddingPaysForAWholeTurn` runs the server's own turns and accounts over three replicas, on a made-up clock. It fails without turns, without the charge, and without either of the first two rules. `TestOnlySavedWeightPaysForWork` has the sums.
The review found that no test had failed with the accounting switched off. So `TestARequestThatIsCutShortIsSavedInOrder` now checks that a cut happened, and `TestADebtOnlyDelaysWhileLedgerTimeStandsStill` shows that a duplicate from a line in debt is recognised after its wait, and that debt is paid off while the clocks are set back.

**Cost.** Denied and repeated writes get a quarter of the leader's time, and no more for their number. A batch of saved writes that takes over 10 ms counts the rest against that quarter.

**Left.** Each of a member's three lines has its own share, so that a writer key cannot hold off its own revocation.
