# A straight bill went to bearer if its number came from a flag

**Found by.** An independent test of the clients, by a model.

**How it showed.** JSON with `"isToOrder": false`, the type `SWB` or the status `VOIDED`, and no `transportDocumentReference`, was issued
blank. A stranger could surrender it.

**Cause.** `describe` read DCSA's fields only beside the number, and knew `documentParties` only as an object.

**Fix.** `readTerms` reads them at the top, and in `document`, `data` and `credentialSubject`, with or without a number. It also reads the
list of parties that older DCSA documents have. What is wrong goes in `Unfit`, so no checksum changes and old receipts verify.
Taking the bill's kind from there too was a mistake: [client-saved-issue-refused-after-upgrade](client-saved-issue-refused-after-upgrade.md).

**Test.** `TestTermsAreReadWithOrWithoutANumber`, and the find's script.

**Cost.** Such a document now needs `--consignee`, `--endorsee` or `--blank`, also to repeat an issue that 0.2.0 saved.
