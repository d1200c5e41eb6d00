# A verifier that has only a replaced order calls true receipts void

**Found by** a model, while fixing [the opposite case](ops7-replaced-orders-receipt-not-void.md). It was then shown with `verify` after two recoveries of real nodes.

**How it showed.** The members replace one recovery order with another. A verifier that still had the first said that receipts from under the second were void. It should have asked for that order.

**Cause.** `Trust.Extend` called any lineage void that named another order in the place of an installed one, whichever was the later.

**Fix.** Such a lineage is void only if an installed order ends the other's nodes. Otherwise it needs its order, which is no verdict. The verifier page does the same.

**Where else.** Nodes and clients refuse a lineage for either error. By the code, the planner passed over such a receipt in silence, as one that an earlier recovery had dealt with. It now asks for the order or for `--replaces`, as it does for any order that it lacks.

**Test.** `TestATrueReceiptWithOnlyTheReplacedOrder` was an expected failure before. Both verifiers run the vectors `under-replaced-order-of-same-set` and `under-replacing-order-of-same-set`.

**Cost.** A rule of the format changes: the vector `under-rival-order`, in which neither order ends the other, gives `needs-order` where it gave `void`.
