# `status` still called unreached voters down if it had found the leader

**Found by** an independent test of [the first fix](rec5-own-node-status-calls-ledger-dead.md), by a model.

**Cause.** That fix took detours only when no leader was in reach. A member whose own node led was told that the other voters were down, and that one node held the history.

**Fix.** Every node that the client has not reached, and that another node hears, is asked by a detour (`askByDetours`).

**Test.** `TestStatusDoesNotCallALedgerDeadThatItCouldNotAsk` now tries each node as the one in reach. The find's script failed before the fix.

**Cost.** Just after a node has fallen silent, `status` can take 2 s longer.
