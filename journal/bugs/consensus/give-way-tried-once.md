# A leader that was asked to give way tried only once

**Found by.** The fault suite's `pass-lead` at 1% loss, run by a model that was looking for a wait of 4.5 s. The worst was 1.17 s, and 2.04 s in a run that shared its cores.

**How it showed.** The only willing heir had just restarted. The attempt ended after 650 ms, and nobody took over.

**Cause.** The request was forgotten with the attempt.

**Fix.** The leader tries again every 5 s while it has an heir, for the hour in which it would rather not lead.

**Test.** `TestLeaderThatIsAskedToGiveWayTriesAgain`. The scenario was run once more, and never came to a second try. At the same point the leader refused the request,
since its restarted heir was not yet up and all others had given way within the hour. That run was stopped without a verdict. [That refusal](give-way-finds-all-asked.md) is fixed too.

**Cost.** None.
