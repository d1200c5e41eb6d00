# Copies of a file were issued as further bills

**Found by.** An independent test of bulk issue, by a model.

**How it showed.** `A1(1).pdf` and `A1 (copy).pdf` became live bills beside `A1.pdf`.

**Cause.** Copies were known only by a list of names.

**Fix.** The list is longer, and files that are numbered by name are also compared by content. Only the one whose name is part of all the
others' is issued. If there is none, all are refused.

**Test.** `TestACopyOfAFileIsNoFurtherBill`, and the find's script.

**Cost.** With `--number-from-name`, files of equal size are read twice.

**Options and wrong turns.** "The first one wins" would issue the copy, since `A1 - Kopie.pdf` sorts before `A1.pdf`.
