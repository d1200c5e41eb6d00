# A retired or cut-off node counted as a copy of entries that it never had

**Found by** an independent test of the operator's tools, by a model. `status` said to keep a retired node for a range that came after its retirement, and the guard refused the vote on the loss.

**Cause.** `copies.Take` credits a confirmed node with the newest 131,072 entries, since nodes are asked at different moments. A node stays confirmed when it retires or is cut off.

**Fix.** A retired node gets no such credit. No node gets it for a range in which any node has a hole, or whose loss is accepted.

**Test.** A case of `TestWhatTheCountSays`, which failed before. It costs nothing.

**Left.** A voter that is cut off from its peers, and answers the client, still counts for the newest entries in which no node has a hole. Those are committed, so a majority has stored them.
