# A forged bill that held the true one got good title

**Found by** an independent test of the clients, by a model.

**How it showed.** A holder changed 320 bags to 32,000, misspelt one key, and added the true bill as a last field, `document`. `bill show --file`, the gateway and the console called that file the live document.

**Cause.** Any JSON whose `document` has a bill's number was taken for a DCSA issuance request, and only that field was compared. An earlier fix had closed this for the offline check of a dossier alone, in that caller and not in the comparison.

**Fix.** `Document.Match`, and its twin in the verifier page, take the inner document only if no field stands around it that DCSA's requests lack. The gateway takes no request at all inside a dossier, as `verify` does not.

**Elsewhere.** We read every use of `Transport`. [The issue](cli7-issue-commits-to-part-of-file.md) and [the approval](cli7-approval-takes-another-document.md) had the same mistake. Packing a dossier still takes any wrapper, since it leaves that out.

**Test.** `TestNoFieldsAroundADocumentGoUnproved` failed on the old code.

**Cost.** A request with a field of the carrier's own no longer passes for its bill in a check. The document inside it does.
