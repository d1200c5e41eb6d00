# A bulk rerun refused bills that 0.2.0 had saved

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** `MSC4471(2027).pdf` was called a copy. JSON with no number and `"isToOrder": "Y"` could not be issued with any flag. The
same review saw the copy of an unreadable file issued.

**Cause.** Two fixes went too far: any number in brackets was the mark of a copy, and an `isToOrder` of a carrier's own form made a document
unfit. `copiesAmong` passed over a file that it could not read.

**Fix.** With no space before it, only a number under 100 marks a copy. An `isToOrder` that cannot be read is a doubt, which a flag settles.
An unreadable file counts as the original of each file of its size whose name contains its own.

**Test.** `TestAYearInANameIsNoSignOfACopy`, `TestTheCopyOfAFileThatCannotBeReadIsNoBill` and
`TestADocumentInAnEnvelopeGoesToNoBearerUnasked`.

**Cost.** None. A copy that 0.2.0 did issue, such as `A1(1).pdf`, is still refused by a rerun, which asks no node about it.
