# The copy that checked a false refusal was saved, and the caller was told "not now"

**Found by** an independent test with a dishonest node, by a model.

**Cause.** The client checks a refusal by sending the write through a second member's node. If the line to that node failed before the answer, the client found itself alone with the first node, and counted the second copy as harmless.

**Fix.** The second copy is harmless only if the client has not tried to send it. Otherwise the result is unknown, with `MayBeSaved`.

**Elsewhere.** The other two places where `confirm` calls a copy harmless follow an agreement of two nodes that it can never be saved. `failed` and `unsigned` go by whether it left.

**Test.** `TestTheCopyThatChecksARefusalMayBeSaved`, which failed before the fix.

**Cost.** A client that tries for a second node and reaches none says "unknown" where "not now" would have been true.
