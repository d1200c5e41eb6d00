# After a recovery, the status counted an old node's void entries

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An old node came back. `status` gave its 140,041 entries as committed, where the ledger had 9, and said that the voters lacked them.

**Cause.** The status asks retired nodes too, since they may hold history, and took each one's size as one of the present ledger.

**Fix.** A retired node that is from before the client's order counts as not up, with `"ended": true`, and the table says to stop it. Nothing of its account is kept, so it cannot pass for the leader or a copy either.
Nodes now name their order's fingerprint, since the lineage does not show in which era an observer ran.

**Test.** `TestAnOverlookedNodeCountsForNothing`, which fails on 0.4.0.

**Cost.** None.
