# A kept receipt deep in an uncertified tail was called void

**Found by** the model that made [the fix for long bases](ops5-kept-receipts-called-void.md).

**How it showed.** A base ended with 1,124 checkpoints that no copy knew to be committed. A receipt under one of the last hundred was void, though the ledger had its entry.

**Cause.** The order has no room for those checkpoints, and both verifiers took a checkpoint that is not listed for one that the base lacks.

**Fix.** A list that stops before the base's end shows that it was cut. Past the cut, a receipt that neither its path nor its date settles now gets no verdict (`needs-receipt`, exit 2), and its holder is told to get a new one.
It cannot be called valid: beside a deposed leader's tail, a void receipt looks the same. The order's format is unchanged.

**Looked at too.** A later recovery passes over such a receipt, as it did before. A command that writes a receipt's file counts it among those that cannot be judged.

**Tests.** `TestReceiptsInATailThatOutgrowsTheOrder` had the expected failure. That would have taken only "valid" for a fix, and now demands no verdict. Three new vectors hold the page to the same.

**Cost.** A void receipt past the cut may get no verdict too.

**Fixed later.** [An anchor or export that ends past the cut](kept-anchor-deep-in-tail.md).
