# Nodes refused sound history from a transition that a recovery had overtaken

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members recovered in the middle of a change of nodes. The new nodes later lost some bundles, and an old node's packs were put back in one of them. It became whole, and the others never did.

**Cause.** The packs held a waypoint that both sets had signed. The order's set takes the number of the set that was joining, so the lineage refuses that certificate. A node took that
for a lie, and refused the whole stretch, though its own tree proved the entries.

**Fix.** A waypoint from before a recovery that does not hold is dropped, and the entries are taken. That also covers a true waypoint which an order of 0.4.0 [takes for void](ops5-kept-receipts-called-void.md).

**Where else.** A copy from a bucket and the founding of a new voter's disk already drop such waypoints. An audit of packs passes over joint ones, and a plan checks them by the roster that it replays.

**Test.** `TestHistoryIsTakenWithTheWaypointOfATransitionThatARecoveryOvertook` failed on the old code.

**Cost.** The fetched pack lacks that waypoint.
