# A put that had timed out at a node of 0.4.0 replaced a later, confirmed put

**Found by** [an independent check of a record of calls](../../checks/timer-and-leader-fixes-tested.md), by a model.

**How it shows.** Three of four nodes, with the leader, run 0.5.0. A put times out at the fourth, which is paused, and the next put is saved through another.
When the node resumed, the first put replaced the second in 2 rounds of 5. With all four upgraded it did so in none.

**Cause.** The leader [stops a late copy](../client/rec4-late-copy-overwrites.md) only if its client has promised to renew expiries, and an entry node of 0.4.0 drops that promise. A leader of 0.4.0 lacks the rule.

**A failed attempt.** The rule first applied to every client that promises fences, which such a node does pass on. That [shut clients of 0.4.0 out of their records](../client/out5-old-client-fences-itself-off.md).

**Not tried.** Under a leader of 0.4.0 only the client can help. It would have to hold the later write until the copy has expired, which takes up to 30 s.

**Fix.** Release 0.6.0 [runs only beside 0.5.0](../../decisions/a-floor-for-old-releases.md#the-floor-of-060). Its nodes do not link to one of 0.4.0, and its clients send such a node no write.

**Test.** `TestANetworkOlderThan050IsRefusedAsPeersAndUpgradesWithAPause` checks both refusals. The script `late-copy-through-old-node` now pauses a node of 0.5.0, and must hold.
