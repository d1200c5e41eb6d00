# A dossier was called invalid beside the request from which its bill was issued

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** `verify DOSSIER --file REQUEST` exited 1, though the receipt of the issue passes with that file. The page did the same.

**Cause.** The bill commits to the transport document inside the request. The command compared the whole file's checksum. The page held the reader's file to the rule for the sender's, which must have no fields around it.

**Fix.** Both take the reader's own request, and say that the rest of it is not proved. A dossier that itself holds a request is still refused.

**Wrong turn.** The first fix took any file that holds the document. `TestADossierHoldsOnlyWhatIsProved` caught it with a forgery that names other goods around the true bill. So the file may have only the fields of a request.

**Test.** "beside the issuance request that the bill was issued from" in `web/verifier/test/network.test.ts` runs both verifiers. It was seen to fail on the old code.

**Cost.** None.
