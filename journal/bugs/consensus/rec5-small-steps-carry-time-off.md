# Clocks that went ahead in small steps carried ledger time any distance

**Found by** an independent test of the core with clocks that jump, by a model.

**How it showed.** All voters' clocks went four minutes ahead 30 times in 11 s. Ledger time followed for two hours, though three members had the right time.

**Cause.** Both guards allowed five minutes from a base that each step moved.

**Fix.** `steadyWall` measures from a base that moves once an hour. `crossCheck` gives its five minutes only past the members' clocks, and none past the ledger's own pace.

**What is left.** All clocks together can still move ledger time by up to five minutes. That is the slack for honest clocks that differ.

**Test.** `TestSmallStepsOfAllClocksAddUp` has a case for each guard. Both fail on 0.4.0.

**Cost.** While most members' clocks are over five minutes slow, ledger time keeps pace by the nodes' monotonic clocks, and so lags by any outage.
