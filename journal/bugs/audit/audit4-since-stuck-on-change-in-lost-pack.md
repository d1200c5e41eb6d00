# No period could be audited once the pack with a change of nodes was missing

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** `audit --since --anchor` replayed the whole period, and then exited 3 with "no pack has position 20".

**Cause.** `finish` held every link of the lineage to the packs, and `recountOrder` every recovery order. They excused only an export's gaps.

**Fix.** Both also excuse what lies before the packs begin. Such a link still has its signatures checked, as in a receipt. The snapshot that the audit begins with rests on no more than that.

**Test.** `TestAnAuditThatBeginsLateNeedsNoPackOfAnEarlierChangeOfNodes`, seen to fail on the old code.

**Cost.** None. The audit still needs `--anchor` for the missing links, and says so.
