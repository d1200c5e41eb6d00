# Feeds kept what was guessed during a loss after the range had come back

**Found by** an independent test of the operator's tools, by a model, as a lead from reading. Tests of the two parts confirmed it. It was not run on a cluster.

**How it showed.** On a ledger from before version 3, a bill's endorsee is known only from the bill's earlier entries. One whose loss is accepted is skipped. Once it was back, the endorsee's feed still lacked the bill's later events.

**Causes.** The index on disk, and the points of long-lived bills in memory, both kept the results of that skipping.

**Fix.** The index lists for every member an entry that only a lost one could judge, and the feed judges it when it is read. A point in memory names the entries that it skipped, and serves only while they are still lost.

**Tests.** `TestWhatWasGuessedDuringALossIsNotRecalledAfterIt`, and a part of `TestTheIndexListsABystanderFromBeforeVersion3`. Both failed before.

**Cost.** All feeds read those entries. A client that passed them during the loss must read its feed again to get them.
