# In bulk, a checksum or a signature became the bill

**Found by** an independent test of the fix of [bulk-issues-half-uploaded-file](bulk-issues-half-uploaded-file.md), by a model.

**How it showed.** With `--number-from-name`, `A1.md5` was issued as `A1`, and `A1.pdf` was refused for good. `A4.pdf.sha256.txt` became a further bill.

**Cause.** Of the files with one number, the first in the alphabet won. And a name was known as a by-product's only if it added just one ending to a document's.

**Fix.** No file takes from its name a number that a file with other content has too, by its name or as its own. A file that is empty or cannot be read counts, since it
may be the bill. One that is saved still gives its receipt ([bulk-rerun-refuses-saved-bills](bulk-rerun-refuses-saved-bills.md)). The lists of endings stay, since `A1.pdf.p7s` and `manifest.xlsx` share
their numbers with no other file. They now take any number of added endings, and Syncthing's name for a conflict.

**Test.** `TestNoFileTakesByItsNameANumberThatOtherContentHasToo`.

**What remains.** A by-product with an unlisted ending cannot be told from a bill while it is alone in the folder.

**Cost.** `A1.pdf` beside `A1.xml` or an empty `A1.ready` is not issued until the other is moved away. A name such as `X.doc.12.pdf` gives no number.
