# Members could make an order that no node would install

**Found by** an independent test of the operator's tools on 0.4.0, by a model.

**How it showed.** A change of nodes waited for five joiners, and a member had left. `recover order` took five signatures, and `recover install` refused the order. More signatures gave no other order.

**Cause.** `apply` also counts the sets that a leader may choose on the way to the one that was voted for. `recover order` counted only the sets that the plan lists.

**Fix.** It came with [plans that name their signers](two-orders-of-one-plan.md): the plan chooses or checks them with `SetsEndedBy`, as `apply` does, and the order takes exactly those. No more code was needed.

**Tests.** `TestAPlansSignersAnswerForEverySetThatALeaderCouldChoose` holds the case. It was written after the fix, and shows within itself that `apply` refuses the five.
The find's script stops at `recover order`, which now refuses them. Its replacement is in `internal/lab/known/testdata/fixed`.

**Cost.** None of its own.
