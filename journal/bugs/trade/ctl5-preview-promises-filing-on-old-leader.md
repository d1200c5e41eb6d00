# Under a leader of 0.4.0, one key saved a surrender that its preview said would be filed

**Found by.** An independent test of the fixes for dual control, with nodes of 0.4.0, by a model. Those fixes caused it.

**How it showed.** The preview said `needs_approval`, and the write got 200. The retry of a cancelled write was saved in the same way.

**Cause.** Under version 4 these checks are only the leader's objections. The preview counted on them, but the client sent the bare write, and an old leader makes none.

**Fix.** Until it has seen version 5 in force, the client reads the roster and the write's instruction before it sends an event. If the member has controls, or the write is filed or approved,
it runs the rules as the preview does, and takes their objection as a leader's. It then files the write, and no bare copy leaves.

**Not chosen.** The client could ask which release leads. But the lead may pass while the write is on its way.

**Where else.** An old leader could use up another instruction for the approval of a presentation with bills. The client now holds that back too.

**What remains.** Under an old leader nothing stops `Write`, `Submit` or a client of 0.4.0, or a write that is filed and cancelled between the read and the send.

**Test.** The script of this name in `internal/lab/known/testdata/fixed`, with real nodes of 0.4.0. It failed before the fix.

**Cost.** Before version 5, one more linearizable read for each event, and two or more under controls. A ledger that was founded earlier costs each client one read afterwards. A new ledger costs none.

**Since 0.6.0.** Clients now send no write to a node of 0.4.0, so this fix and its script have gone. `TestANetworkOlderThan050IsRefusedAsPeersAndUpgradesWithAPause` checks that.
