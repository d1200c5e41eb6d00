# A pack from under a replaced order made a sound bucket fail its audit

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A bucket had the true first pack, and one by the nodes of an order that a longer one had replaced. Either `audit` or `recover plan` failed on it.

**Cause.** Void packs were looked for only at or past an installed order's position.

**Fix.** A pack is void too if its last waypoint lies within an order's base and is of a set that the base never had. The packs that remain are checked as before.

**Test.** `scripts/known-issues rcv5-replaced-orders-pack-spoils-bucket` showed the bug on the old code.

**Cost.** None.
