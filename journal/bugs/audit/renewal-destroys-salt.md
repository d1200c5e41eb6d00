# Renewing a spoilt receipt destroyed its salt

**Found by.** An independent test of the auditor's commands, by a model. Another saw `--receipt` replace a different bill's receipt.

**How it showed.** A receipt whose lines had been wrapped by mail was renewed with `receipt --receipt`. The command exited 0, and the salt
was gone.

**Cause.** Four functions wrote receipts, each with its own idea of what may be replaced. All took "does not parse" for "nothing to keep",
and those for writes did not look at the old file at all.

**Fix.** `replaceReceipt` is the one place that writes a receipt. `readReplaced` refuses a file that is not empty and not of the kind that
is being written, also for anchors and proofs. A write puts another document's salted receipt aside as `NAME.at-POSITION.json`.

**Test.** `TestNoCommandLosesASalt`, and the find's script.

**Cost.** `--receipt` on a file that is no receipt is now a wrong call. A script that reuses one name leaves one more file for each
document.

**Options and wrong turns.** Refusing a path that holds another salt is simpler, but breaks a loop that reuses `r.json` and copies it away,
and cannot be done after the write is saved. The first version let `anchor --out` replace a receipt, because `ParseAnchor` accepts one. An
older test caught that.
