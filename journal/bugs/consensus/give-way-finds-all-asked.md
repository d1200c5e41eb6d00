# A leader stayed if every other voter had been asked to give way

**Found by** the fault suite's `pass-lead --loss 1 --duration 35s`, run by a model.

**How it showed.** After eleven requests in 30 s, the twelfth leader refused its own, and `recovers` broke.

**Cause.** A voter that has been asked says for an hour that it would rather not lead, and a request counted only willing heirs.

**Fix.** The willing still come first. After them comes any voter that holds the whole history, reaches a majority, and names no fault of its disk or line.
A node that is stopping now reports no reach, since its ack was otherwise that of one that had been asked.

**A first try** lacked that last part, and `TestLeaderWithNoFitHeirLeadsOn` showed a leader that took the request for a stopping heir.

**Test.** `TestLeaderGivesWayThoughAllOthersHaveBeenAsked`. The scenario broke in its one run before the fix, and held in its one run after.

**Cost.** A node can get the lead back within the hour, from an operator who asks later. A voter of 0.2.0 that has been asked is still no heir, since it may mean a slow disk.
