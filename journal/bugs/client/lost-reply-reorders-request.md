# After a lost reply, a write was saved behind a later one on its key

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two writes on one key in one request, the first was "not now" and the second saved. The reply was lost, the request went again, and the first was saved last.

**Cause.** The leader judged each write afresh, though a later one of the request was a repeat. A follower that forwards a request to a new leader makes the same second copy.

**Fix.** The leader saves no write while a later one of its request, on a row that it names, has a used reference or version. It cuts that write short, and answers only the repeats
among the rest. The client sends the others again, unless a copy has gone unanswered: then the overtaken write ends as "not now". So a deliberate repeat of a request still goes through.
The client alone could not do it, since both copies may be under way at once.

A lead was true too: a repeat whose entry no node could read held all later writes on its key. Its reference or version is used up, so it now leaves its line, and is sent again apart.

**Tests.** `TestACopyOfARequestSavesNoWriteBehindALaterOneOnItsKey`, `TestAWriteIsNotSentAgainBehindALaterOneThatALostCopyHasSaved`, `TestARepeatThatNoNodeCanReadHoldsNoLaterWriteBack`.

**Cost.** The leader hashes the keys of each request that has several writes. A request with a new write before a repeat on the same key takes one more round trip. A client or a leader of 0.2.0 can still reorder.

**Since.** [A rule at the leader](order-guesses-end-valid-writes.md) has replaced what the client did here, and a model test its scripted tests of a lost copy.
