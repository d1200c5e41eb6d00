# Verdicts died with a spare link, and writes waited 2.2 s

**Found by** an independent test of 0.4.0 on real nodes, by a model.

**How it showed.** Two dials crossed about a second apart. Two seconds later, the writes in flight at that node stalled.

**Cause.** The two ends chose different links to carry their frames. The follower closed its spare, with the leader's verdicts on it. The mesh told its handler only when this end's carrier changed, so nothing was sent again.

**Fix.** The end of any link is reported. That covers all else that is repeated on a new link too: acknowledgements, reads and entries. Making the ends agree would not do, since each judges the crossing by its own clock.

**Test.** `TestTheEndOfASpareLinkHasWritesSentAgain`, which was the expected failure.

**Cost.** When a spare ends that carried nothing, the batches in flight go twice. The leader answers them as repeats.
