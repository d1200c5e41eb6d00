# After a failover, a write could pass an earlier one on its key

**What happened.** A write left without following the earlier write on its key, which was still under way. The leader could then have saved the two in the wrong order. No node had to lie. No release had this bug.

**Cause.** A write whose refusal no second node has confirmed is sent again out of turn. If its node was then lost, it was recalled, and joined to other recalled requests.
The joined request went out of turn if its last part did.

**Fix.** A request that goes out of turn is not joined to one that keeps its turn.

**Test.** `TestARecalledWriteKeepsItsTurnBesideOneThatWasRefused`. The outbox's random model missed the bug in 8,000 seeds.
