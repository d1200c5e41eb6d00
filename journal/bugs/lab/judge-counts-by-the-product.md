# The disaster tests asked the product how many recoveries there had been

**Found by** an independent reading of changed tests, by a model.

**How it showed.** It did not: no test had passed wrongly. But `judge` took the number of recoveries from the order under test, and compared only the last fingerprint.
`TestTwoRecoveriesInARow` also gave it no surviving copies, so a base that was too short would have passed if it held the one kept value.

**Cause.** `judge` was written for one recovery, and was stretched to two by the shortest way.

**Fix.** The rig notes the fingerprint of each plan that it has signed, and the audit must show exactly that list. The test gives `judge` the export of the first
disaster and the bucket of the second, so no receipt that either proves may be void. It also checks that both can be read, since `judge` takes an unreadable copy to prove nothing.

**Test.** `TestTwoRecoveriesInARow` passes with these checks. Its load, faults and limits are as before.
