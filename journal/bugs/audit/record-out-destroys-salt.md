# `--out` wrote over a salted receipt

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** `record get --out r.json`, and the same flag of `found charter` and `found sign`, replaced the only file with a bill's
salt.

**Cause.** The fix of [renewal-destroys-salt](renewal-destroys-salt.md) covered the commands that write receipts, anchors and proofs, and not those that
write other things.

**Fix.** They go through `writeOutput`, which refuses a salted receipt.

**Test.** `TestNoCommandLosesASalt`.

**Cost.** None. A receipt that no longer parses is not recognized here, since these flags may replace any other file.
