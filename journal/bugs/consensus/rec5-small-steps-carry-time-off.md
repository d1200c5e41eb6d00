# Clocks that went ahead in small steps carried ledger time any distance

**Found by** an independent test of the core with clocks that jump, by a model.

**How it showed.** All voters' clocks went four minutes ahead 30 times in 11 s. Ledger time followed for two hours, though three members had the right time.

**Cause.** Both guards allowed five minutes from a base that each step moved.

**Fix.** `steadyWall` measures from a base that moves once an hour. `crossCheck` gives its five minutes only past the members' clocks, and none past the ledger's own pace.

Our first fix kept the five minutes, and the find's script still failed: the first step alone moved ledger time by four. A running clock's step is now believed at once only up to 30 s.

**Test.** `TestSmallStepsOfAllClocksAddUp` has a case for each guard. Both fail on 0.4.0.

**Cost.** If most voters' clocks are rightly set ahead by over 30 s, and [nothing bears that out](title5-corrected-clocks-not-believed.md), ledger time follows an hour later. While most members' clocks are over five minutes slow, ledger time keeps pace by the nodes' monotonic clocks, and so lags by any outage.
