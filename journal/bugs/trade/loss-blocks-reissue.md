# An accepted loss kept a void bill from being issued again

**Found by** an independent test of the clients, by a model.

**How it showed.** With its first issue in a lost range, a bill's new issue was "not now" for ever. So was the repeat of a saved amendment of such a credit. The console showed nothing of such a document.

**Cause.** The SDK reads a document's old entries to make a repeat the same write, and knew nothing of accepted losses.

**Fix.** An issue goes by the events that survive, and asks for its version if they do not settle it. An amendment that is still pending is repeated with no history. Later on it asks for the terms that were left out. The console shows the state without the timeline.

**Test.** `TestMembersGoOnPastAnAcceptedLoss`. The console's part has no test.

**Cost.** None.
