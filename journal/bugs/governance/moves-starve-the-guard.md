# A member could keep distant members from voting it out, by moving its stopped node

**Found by** an independent test of the rules, by a model.

**How it showed.** With a node paused and moved twice a second, a member 80 ms away cast no vote in 70 s.

**Cause.** `Status` asked all nodes again whenever the directory had changed meanwhile, without end, and every vote called it.

**Fix.** A new address causes one more survey, since a new client's directory may be old. After that only a change of nodes or roles does, which takes a majority, and there are four at most. A no and `--anyway` ask no node.
The SDK's other loops end with a context, a timeout or a count.

**Test.** `TestStatusEndsWhileANodeKeepsMoving`. The first case casts its vote in 6 s, against 4 s without the moves.

**Cost.** A node that moves twice during one `Status` may be shown as down.
