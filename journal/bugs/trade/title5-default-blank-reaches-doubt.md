# A bulk issue's `--blank` reached bills "to order of" a bank, if they were wrapped or lacked a field

**Found by.** An independent test of the fix for bills to bearer, on the real programs, by a model.

**How it showed.** Two documents said "TO ORDER OF NORDBANK AG". One lacked `invoicePayableAt`, and one lay in `credentialSubject`. Both went to bearer, and the mere holder surrendered them.

**Cause.** A doubt was looked for only in a whole transport document. That was enough while a doubt only kept a document from giving its own title. It now also keeps a default away, and there no doubt was taken for no title.

**Fix.** All JSON is searched. What has a bill's number at its top is searched as a whole document is. In other JSON, a wrapped bill is a doubt, and so is a word of title in any name or text.

**A first attempt** doubted any number that lay deeper. An existing test showed that this caught a house bill that only cites its master bill.

**Where else.** An issuance request around an incomplete document, and an array, had the same hole. The plan, the folder and JSON Lines share the check. A file that is no JSON is still not read, so for a scan the flag is the issuer's word.

**Test.** `TestADocumentThatIsNotWholeOrIsWrappedKeepsItsDoubt`, which failed before the fix.

**Cost.** Such a document needs "blank" on its own line.
