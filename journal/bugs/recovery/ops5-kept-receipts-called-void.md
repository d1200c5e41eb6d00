# An order made receipts void whose entries its base held

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Entries came back from an export, and the members later recovered from a backup of those packs. `verify` then called 132 of 200 sampled receipts void, though the ledger had their writes.

**Cause.** An order lists the base's checkpoints from the last certified one on, and a verifier takes any other of those sizes for void. An export has no certificates but its last,
so here 3,000 checkpoints followed the genesis. An order has room for 1,024, and the plan dropped the oldest without a word.

**Fix.** A mark in the signed list now stands for the dropped checkpoints (`recovery/checkpoints.go`). Up to the mark, both verifiers judge a receipt as they do below the certified size.
The mark is a checkpoint with a root of zeros, so the entry's format and `apply` are unchanged. It covers only what some pooled copy has committed.
Signers are told of it, and need `--accept-loss`, since one later receipt in the pool makes it needless. `recover install` refuses a mark in an order that has room for more checkpoints.

**Fixes that would have been wrong.** To take every size before the second checkpoint as unknown would pass a void receipt beside a deposed leader's tail. To refuse such a plan would
leave members with no recovery if nobody has a receipt. To keep an export's one certificate with the packs would not do, since it mostly lies in the last bundle, which no pack has yet.

**Where else.** `Plan.fit` dropped checkpoints in the same way, and now shares the code. Sessions, cursors and the pool still go by the certified size alone, and say only that later entries *may* be void.

**Tests.** `TestNoReceiptIsVoidInALongHistoryWithoutCertificates` and `TestReceiptsInATailThatOutgrowsTheOrder` failed on the old code. Four new vectors hold the page to the same verdicts.

**Cost.** Below a mark, no certificate shows that the base was committed. If a dishonest leader supplies packs of a fork, and no member has any proof from after that fork, the true receipts
there stay valid offline until an anchor exposes them. The signers' objection says so. A verifier of 0.4.0 does not know the mark and judges as before, and its `audit` and `recover install` refuse the order.

**What stays.** An order of 0.4.0 has no mark, and cannot be changed. And a tail that *no* copy knew to be committed may outgrow the order too, as at a voter that was catching up.
The order now lists the start of such a tail, where the saved writes of a leader that was cut off lie. A receipt deeper in it [gets no verdict](kept-receipt-deep-in-tail.md) unless it, or a later one, is pooled.
A mark there would pass void receipts, and to cut the base would lose writes. `tidewater receipt POSITION` gives a valid one in both cases.
