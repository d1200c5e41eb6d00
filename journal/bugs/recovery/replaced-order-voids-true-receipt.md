# A verifier that has only a replaced order calls true receipts void

This bug is open.

**Found by** a model, while fixing [the opposite case](ops7-replaced-orders-receipt-not-void.md). It has been shown on the verifier's package, and not on a running network.

**How it shows.** The members replace one recovery order with another. A verifier that still has the first says that receipts from under the second are void. It should ask for that order. Once it has that, they verify.

**Cause.** `Trust.Extend` calls any lineage void that names another order in the place of an installed one, whichever is the later.

**What a fix takes.** None has been tried. The verdict should be void only if the installed order ends the other's set. That changes a rule of the released format and its vector `under-rival-order`.
Nodes, clients and the planner also rely on that error to pass over a rival history, so each of those needs a review.

**Test.** `TestATrueReceiptWithOnlyTheReplacedOrder` is expected to fail.
