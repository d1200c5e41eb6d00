# A later document took the number of one that could not be parsed

**Found by.** An independent test of bulk issue, by a model.

**How it showed.** With `A1.pdf` still empty, `A1.txt` was issued as A1. So was a second line after one with a Windows-1252 byte.

**Cause.** A document claimed its number only if parsing had got that far.

**Fix.** For a document at fault, `bulk/salvage.go` reads as far as the text is JSON, and claims every number in its line, its file or its
name.

**Test.** `TestADocumentThatCannotBeReadKeepsItsNumber`, and the find's script. `FuzzLine` checks that every sound line would claim its own
number.

**Cost.** A document at fault is read twice.

**What remains.** A file that cannot be opened, and whose number is only inside it, claims nothing. Holding back all later documents for it
would break the promise that one bad document stops no other.
