# A bulk issue made a bill of a half-uploaded file

**Found by** an independent test of the clients, by a model.

**How it showed.** With `--number-from-name`, `A1.pdf.filepart` and `A2.pdf.partial` were issued as `A1.PDF` and `A2.PDF`. A signature, `A1.pdf.p7s`, would have been too.

**Cause.** The endings of unfinished files were a list, which lacked these.

**Fix.** Both are refused now. As no list is whole, a name that adds any ending to that of a PDF, JSON, XML, text, Word or image file gives no number.

**Test.** `TestAByProductOfADocumentIsNoBill`.

**Cost.** A file that is meant, such as a signed `A1.pdf.p7m`, needs its number from `--number` or a line. Skipping the two, as this fix first did, hid bills that were saved ([bulk-rerun-refuses-saved-bills](bulk-rerun-refuses-saved-bills.md)).
