# Each new leader began the wait for a leap anew

**Found by** an independent test, by a model that followed leads in the code.

**How it showed.** With a wait of 20 s and a new leader every 13 s, no write committed in 70 s.

**Cause.** The wait was part of the leader's state.

**Fix.** Every node counts it. It begins anew when the log's time moves, so a node that was only behind gains nothing by that.
A node that knows no leader gives the `clock-leap` warning too, since the wait may run out before there is one.

**Test.** `TestTheWaitForALeapOutlastsItsLeader`.

**Cost.** None that is known. A node still counts from its own start.
