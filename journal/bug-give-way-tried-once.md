# A leader that was asked to give way tried only once

**Found by.** The fault suite's `pass-lead` at 1% loss, run by a model that was looking for a wait of 4.5 s. The worst was 1.17 s, and 2.04 s in a run that shared its cores.

**How it showed.** The only willing heir had just restarted. The attempt ended after 650 ms, and nobody took over.

**Cause.** The request was forgotten with the attempt.

**Fix.** The leader tries again every 5 s while it has an heir, for the hour in which it would rather not lead.

**Test.** `TestLeaderThatIsAskedToGiveWayTriesAgain`.

**Cost.** None.
