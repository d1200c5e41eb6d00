# A receipt from under a replaced order got no verdict, and the verifier asked for that order

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A second order replaced the first, and dropped a change of nodes before it. With the second order, `verify` asked for the first one to judge a receipt, and with that it said "Valid".

**Cause.** The verifier knew a rival order only if it led to the same number of set as an installed one.

**Fix.** An order lists the nodes of the one that it replaces among the sets that it ends. Where the verifier would ask for an order, it now looks that order's set up in those lists, and says void if it is there. The page does the same.

**Rejected.** The simpler rule calls every lineage void that passes over an installed order and names an unknown one. But the same shape arises the other way round, when a better plan replaces a stale one.
A verifier with the earlier order would then call true receipts void. That rule also misses a replaced order whose set has the lower number.

**Where else.** For equal numbers the verifier has that very flaw, which is [a bug of its own](replaced-order-voids-true-receipt.md).

**Tests.** Four vectors, which the page runs too. The two named `under-replaced-order-…` failed on the old code. The two named `under-replacing-order-…` guard against the simpler rule.

**Cost.** A verifier now reads one field of an order's details.
