# A followed feed stopped in silence at an accepted loss

**Found by** an independent test of the clients, by a model.

**How it showed.** `feed --follow` and the gateway's stream gave the events up to the range, and then nothing: no message, and no end.

**Cause.** The node's answer has the code `unavailable`, and a feed asks again for ever after that.

**Fix.** A read ends once several rounds of all nodes in reach have failed, and one of them has named an accepted loss. A feed then ends with that error, which names the position from which to go on. A receipt gets the same answer. The code stays, so the SDK goes by the reason's words: a new code would look like "unknown" to 0.2.0.

**Test.** `TestMembersGoOnPastAnAcceptedLoss`, on real processes.

**Cost.** None.
