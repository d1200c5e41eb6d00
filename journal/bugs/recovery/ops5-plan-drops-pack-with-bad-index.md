# A plan could not use a pack whose index was damaged, or an export whose anchor was

**Found by** an independent test of the operator's tools, and by a review of what [an earlier fix](ops4-plan-drops-log-past-rift.md) had left. Both were by a model.

**How it showed.** One wrong bit in the index of a pooled pack ended the base before that page, though every entry was sound. 0.4.0 did not even say so. An export whose `anchor.json` was cut short was refused whole.

**Cause.** The pool found entries only through the index or the anchor, though its replay checks every entry anyway.

**Fix.** It scans such a pack's records (`pool/scanned.go`). It reads such an export up to its last bundle, and hashes it so that a fork still shows. Nothing shows that no later bundle is missing, so signers must give that export up by name.

**Tests.** `TestAPlanReadsPacksWhoseIndexIsDamaged` and `TestAPlanReadsAnExportWhoseAnchorIsDamaged` failed on the old code.

**Cost.** Such a source is read twice.
