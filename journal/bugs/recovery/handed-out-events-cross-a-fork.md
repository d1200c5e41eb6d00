# A feed forgot on which side of a fork it had handed out events

**Found by** [a model that used the programs as an operator would](../../checks/keepers-sequels-and-cursors-tested.md), as `ops-given-crosses-fork`.

**How it showed.** The handler of `feed --exec` stored 8 events of side A and died, so the cursor stayed before the fork. The next run read side B, and the handler skipped the positions that it had. After a recovery from B, nothing told it to undo them.

**Cause.** The file that ends in `.given` has the marks of what was handed out. They were checked only after a recovery, and within an era B's replaced A's.

**Fix.** The feed gives those marks to its query with `Query.Handed`. [The rule for a reader's own marks](readers-share-marks.md) then holds for them too, so the run on B is refused. What replaces them is always of the same history.

**A second way round,** found by reading. After a recovery that kept all, the feed noted its cursor as the place that it had reached in the new era, and checked only that place from then on. An order that replaced the first, and kept less, then missed the events between the two places.
The feed now checks the furthest place of any era.

**Tests.** `TestEventsThatWereHandedOutHoldAFeedToTheirSide` and `TestEventsThatWereHandedOutCountUntilTheFeedHasPassedThemAgain` failed before.
