# A checksum file becomes the bill while its document is not there yet

**Found by** an independent test of [the fix for by-products](bulk-by-product-takes-the-bill.md), by a model.

**How it shows.** With `--number-from-name`, `A1.md5` beside `A1.pdf.part`, or beside JSON that is cut short, is issued as A1. The document is later refused. 2 runs of 2.

**Cause.** A file counts as a rival only if its own name or content gives the same number, and an upload's does not.

**What was tried.** Lists of endings, and then the rule on rivals. Counting uploads as rivals was not tried. It would still leave a checksum that arrives first.

**Fix.** Numbers come from names only in a [manifest](../../decisions/plainly-given.md), and only for files that match a pattern such as `*.pdf`.

**Test.** `TestAChecksumIsNoBillWhileItsDocumentIsUploaded`.
