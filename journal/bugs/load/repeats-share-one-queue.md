# One member's conflicts held up everybody's repeats

**Found by** an independent test of the gateway, by a model.

**How it showed.** A member sent 60,000 small puts that met old records. Another member's repeats and new writes waited 10 s, even after the first had gone.

**Cause.** Every batch that met an earlier entry joined one queue. Each such write read and hashed a bundle of up to 2 MB, and nothing bounded that in time.

**Fix.** Each member's line has its own queue, and takes a [turn](receipt-fetches-stall-ledger.md) for each write. A request that has waited 1 s is told "busy"
if no copy of it can have made an entry. Otherwise, and once a request has been read for 1 s, its remaining repeats get "unknown". Nothing is read for a caller that has gone,
and a conflict is not proved. A reply and an excerpt also kept the whole bundle of each old entry alive, and now copy what they need.

**Tests.** `TestOneMembersRepeatsHoldUpNoOthers`, `TestARequestOfRepeatsIsCutShort`, `TestNothingIsReadForACallerThatHasGone`, `TestAnExcerptKeepsNoBundleAlive`.
Before the fix, the flood of repeats in `internal/lab/floods` made another member wait 7.8 s.

**Cost.** A node reads one member's old entries one at a time, so a large rerun on a slow disk takes longer and may be told "busy".
