# A killed node forgot its holes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a kill, `node fill` filled nothing, said "no known hole" and exited 0. A restarted node also counted as a copy of what it lacked.

**Cause.** Holes reached the disk only with the next base, which on a quiet ledger is days away. `node fill` went by the stored list.

**Fix.** The inspection saves a base when there are new holes. `node fill` reads the whole archive first, which also finds damage that the node had not met.

**Tests.** `TestAHoleOutlastsACrash` and `TestFillFindsDamageThatTheNodeHadNotMet`. Both failed before. The find's script and its control exit 0.

**Cost.** `node fill` takes as long as reading and hashing the archive. A large node can be given the export while it runs instead.
