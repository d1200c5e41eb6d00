# Jitter held a joiner to 0.5 MB a second

**Found by** an independent test on real packets, by a model.

**How it showed.** On an idle path with 20 to 35 ms of delay, a new disk had 19% of its snapshot after 90 s.

**Cause.** The source compared the mean round trip with the least, and cut its rate at each round trip without asking whether that helped.

**Fix.** If the round trip stays put while the rate is halved, that range of delays is taken for the path's own, and the rate comes back. The test is
[that of the links](longer-route.md). The script's node is ready in 12 s, at 25 MB a second.

**Failed attempts.** Keeping only one level, not a range, left heavy jitter at the floor. Undoing the cuts at any level, even that of the empty path, made a real queue grow without end.

**Test.** `TestBulkIsNotHeldBackByADelayThatIsNoQueue`. `TestBulkTakesWhatCommitsLeaveOfANarrowLink` now also has commits at 90% of the link.

**Cost.** A source no longer gives way to a queue that is constant.
