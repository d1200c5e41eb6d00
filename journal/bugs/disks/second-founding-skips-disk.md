# `found install` exited 0 and founded no disk in a folder that had run another ledger

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** After a rehearsal the founders emptied their folders, and installed a second genesis there. Every node reported `old-disk`, and the ledger never began.

**Cause.** The first ledger had used up the file `new`, and its `lock` passed for a sign that the node had run this one. Once [a lost genesis could be installed again](lost-genesis-cannot-be-installed.md), that held wherever the genesis lay.

**Fix.** The install exits 0 without founding only if the platform has a counter for this ledger. Otherwise it fails, and says what to remove if the ledger is new. It does not found by itself,
since a node that has lost both its disk and its counter looks the same, and would pass for whole.

**Test.** `TestAnInstallInAFolderThatHasRunAnotherLedgerSaysThatItFoundsNoDisk`.

**Cost.** A second founding in a used folder takes one more step. A founder that has lost both its counter and its genesis needs that file copied in.
