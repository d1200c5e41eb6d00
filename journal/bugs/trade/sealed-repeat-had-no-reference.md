# The printed repeat of a sealed write had no reference

**Found by** [a test of the sealed default](../../checks/sealed-default-and-cursors-tested.md), by a model.

**How it showed.** A presentation came before its credit, and printed a command to repeat it safely. Run twice, that saved two drawings. It also took the bills at whatever version they had by then.

**Cause.** A clear write draws its reference first. A sealed one must find its document first, since the reference is sealed under that key, and a failed search returned before the draw.

**Fix.** `Client.Do` gives any failed action that still lacks one a reference, in the one place that all failures pass. A presentation whose credit is not found notes its bills' versions.

**Test.** `TestThePrintedCommandPicksNoNewVersion` now runs on a sealed ledger too, and repeats a drawing.

The same test found that a number which was issued again after a recovery got the key of its void issue. That [was fixed later](recovery-opened-sealed-bills.md).
