# A void document became live again unasked

Found by an independent test of the SDK, by a model.

**How it showed.** `bill issue` of a void bill's old file, with no `--version`, was saved if the bill had changed hands.

**Cause.** The guard looked for an earlier issue with the same payload, and the rules demand another holder.

**Fix.** It compares the commitment alone, before anything is sent.

**Test.** `TestAVoidDocumentStaysVoidWhoeverWouldHoldIt`.

**Cost.** None. A successor has another salt secret, so it cannot tell that a file is the one that its leaver had issued: see
[the successor's case](successor-revives-void-document.md).
