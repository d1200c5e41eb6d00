# An export that was killed as it published was called invalid

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `audit` exited 1, "the checkpoint file does not match its anchor.json".

**Cause.** Three files are replaced one after another, and any difference passed for tampering.

**Fix.** `checkNote` parses the `checkpoint` file, and accepts it if it is a valid certificate of the export's own history. It also copes
with an export that publishes during the audit, and with a first export that has not written those files yet.

**Test.** `TestAnExportThatIsKilledAsItPublishesIsStillValid`, `FuzzNote`, and the find's script.

**Cost.** None.

**Options and wrong turns.** Excusing any difference while unfinished.json exists would let a forger hand other tools a false checkpoint.
Writing the anchor last leaves a checkpoint that nothing in the folder can verify.
