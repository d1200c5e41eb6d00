# Beside a node of 0.4.0, two slow members of twelve backdated writes

**Found by** an independent test of [the fix for one fast gateway](path6-one-gateway-outweighs-members.md), by a model. That fix caused it, so no release had it.

**How it showed.** Three voters came back after five hours, one of them on 0.4.0. The other two owners were slow, and nine right members used only the old node. A lapsed offer was taken.

**Cause.** An old node's ping names no members, so the others counted three, and took two for most.

**Fix.** While any node runs 0.4.0, the number of members is unknown, and nobody is taken for most. A mixed set then behaves as 0.4.0 does.

**A failed attempt.** I first looked for a report without names. That passed in the simulator and not on real nodes, since 0.4.0 makes no report at all.

**Test.** `TestSlowOwnersBesideAnOlderNodeBackdateNothing`, which fails without the fix. The find's script now holds, with its control.

**Cost.** The fix for one fast gateway waits for the last node's upgrade.
