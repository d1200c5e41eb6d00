# A title in free text made a bill to bearer

**Found by** an independent test of 0.4.0 on real nodes, by a model.

**Symptom.** A to-order DCSA document said "À ordem de Banco do Norte SA" or "T/O NORDBANK AG" in its description of goods. `bill issue` with no title flag made a blank bill, for 8 texts of 8, and the mere holder could surrender it.

**Cause.** `takeTitle` took a document that seemed to name nobody for a blank bill. A list of ten English, French and Spanish stems decided what "seemed". Each of three earlier fixes had made that list longer.

**Fix.** A document gives a title only by naming a member. Otherwise the caller names a party or says blank. The command, bulk files, `bill plan`, the SDK, the gateway and the console all go through `NewBill.Complete`, so that is one case in one function.

**A trap in the fix.** A carrier with a folder of documents must now add `--blank`. That flag used to override every doubt, so the upgrade step would have sent a document with `displayedToOrderText` to bearer, which had been refused before.
So a default `--blank` no longer reaches a document with a doubt, and only its own line can make it blank. The list of words stays for that purpose: it can refuse, and can never grant. `termsAndConditions` is left out of it, since every carrier's terms speak of a consignee.

**Elsewhere.** We read every place that builds an issue or an endorsement. `bill plan` wrote `yes` under `blank` for any bill with no endorsee, and now writes it only for `--blank`.
`Client.Endorse` took an empty `Endorsement` for a blank one, and now needs `client.InBlank()`. The command and the gateway already asked. `Client.Write` sends an entry as its caller has built it, and stays so.

**Tests.** `TestTermsOfAnIssue`, `TestBlankForAllPassesByADocumentThatMayNameItsTitle` (both seen to fail on 0.4.0), `TestBearerMustBeAskedFor`, and the console's test of an issue in a browser.

**Cost.** A call that relied on the default must add `--blank`. In a bulk issue, a blank document with a doubt needs its own line.
