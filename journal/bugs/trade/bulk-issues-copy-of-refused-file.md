# Bulk issue made a bill of the copy of a file that it had refused

**Found by** an independent test of the clients, by a model.

**How it showed.** `A1 (1).pdf` was refused for its name, and `A1 (1) - Kopie.pdf`, with the same bytes, became a bill.

**Cause.** Only the files whose names could be numbers were compared.

**Fix.** Every file but litter is.

**Test.** `TestACopyOfAFileIsNoFurtherBill`.

**Cost.** The refused files are read once more.
