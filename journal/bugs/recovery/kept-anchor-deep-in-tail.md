# A kept anchor deep in an uncertified tail was called void

**Found by** the model that made [the same fix for receipts](kept-receipt-deep-in-tail.md).

**How it showed.** An order had no room for the last checkpoints of its base. An anchor or export that ended among those was refused as void, though the ledger had its entries.

**Cause.** The order's judgement of a checkpoint took one that is not listed for one that the base lacks. Only the check of a receipt made an exception.

**Fix.** That judgement is now "cannot tell", in Go and in the page. Such a certificate is refused as `receipt.Unsettled`, which is no verdict. `anchor` and `export` ask a node for the proof that the present history extends it, and go on if they get one.

**Rejected.** It could have passed, as checkpoints below the certified size do. A void anchor could then have vouched for a void receipt, and would have raised the alarm of a fork.

**Where else.** I went through each caller that acts on "void". The comparison of two anchors would have called the new error a fork, and an audit of packs a fault, and neither does.
A node whose folder ends there still refuses to start, and a later recovery still takes only the listed part of such a source. Their messages no longer say for sure that it is void.

**Tests.** `TestReceiptsInATailThatOutgrowsTheOrder` had the expected failure, and now also carries a kept anchor on, and refuses one beside the tail. The vector `anchor-in-unlisted-tail` holds the page to the same.

**Cost.** A void anchor past the cut gets no verdict either.
