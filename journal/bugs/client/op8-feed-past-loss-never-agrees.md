# After an accepted loss, a checked feed stalls though a majority is up

**Found by** an independent test of the operator's tools, by a model.

**Kind:** halt of a feed, low. **Promise:** P148: an accepted loss blocks nothing else, and a feed says where to go on.

Three voters lose entries 0 to 31, and the members accept that. n2 gets a new disk, and n3 stops. Writes go on, but the feed of a member with no node exits 3 with no event, and names no position to go on from.

**Cause, by reading.** n1 keeps its feed index from before the loss, and passes over the range. n2 cannot index a segment with a hole (`feedindex.CatchUp`), and reports the loss, so no two nodes agree.
With `--old` (lead F7) the ledger began on 0.2.0, and the feed starts after the loss. n2 gives a bill's later events to everybody (`visitAll`), and n1 only to its parties.

Each form showed in 2 of 2 runs. The controls replace no disk, and pass.

**Fix.** An answer depends only on what has survived. Every node ends a feed at the range, whatever its index knows. Each record of the index for entries from before version 3 names the losses under which it was made, and is made again when those change, also when a range returns.

**Cost.** After such a loss the old entries are read once more.

**Tests.** `TestAFeedEndsAtALossWhateverTheIndexKnows` and `TestTheIndexListsABystanderFromBeforeVersion3`.
