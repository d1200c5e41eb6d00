# Verdicts died with a spare link, and writes waited 2.2 s

**Found by** an independent test of 0.4.0 on real nodes, by a model.

**How it showed.** Two dials crossed about a second apart. Two seconds later, the writes in flight at that node stalled.

**Cause.** The two ends chose different links to carry their frames. The follower closed its spare, with the leader's verdicts on it. The mesh told its handler only when this end's carrier changed, so nothing was sent again.

**Fix.** The end of any link is reported, and once more at the next frame that comes by another link. That covers all else that is repeated on a new link too: acknowledgements, reads and entries. Making the ends agree would not do, since each judges the crossing by its own clock.

**A failed attempt.** One report made the unit test pass, but the find's script still waited 2.3 s. The new copies reach the leader together with the news of the close, so it can answer them on the dead link too.
Only a frame on another link shows that the leader has moved. That needs no new message, so it does not depend on the leader's release.

**Test.** `TestTheEndOfASpareLinkHasWritesSentAgain`, which was the expected failure.

**Cost.** When one of two links ends, the batches in flight may go twice more. The leader answers them as repeats.
