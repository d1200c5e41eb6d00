# A client stayed with the leader over a path that turned slow

**Found by** an independent test, by a model. The delay from a gateway to the leader grew to 2.5 s in small steps, and writes stayed late though three other nodes had no delay.

**Cause.** The client never left the leader for a stall, and each step was too small for a ping to miss its time.

**Fix.** It leaves any node that confirms reads late and well after another, [the leader too](../../decisions/going-back.md#the-same-evidence-for-leaving).

**Test.** `TestClientLeavesTheLeaderOnlyIfItsOwnPathToItIsSlow`.
