# An audit without the recovery order called true packs invalid

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** With a change of nodes soon after a recovery, `audit` exited 1 with "set 2 cannot follow set 0".

**Cause.** `takeHandovers` made a fault of every link that it could not add, also of one whose earlier set it did not know.

**Fix.** It passes over such a link. The search then ends as it did with no change of nodes: no verdict, and the advice to give `--order` or `--anchor`. With those, the replay checks the link.

**Elsewhere.** Packs that begin between two changes went the same way. An export carries its whole lineage.

**Test.** `TestAHandoverFromASetThatTheAuditorLacksIsNoFault`, seen to fail on the old code.

**Cost.** None.
