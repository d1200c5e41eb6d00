# An issue committed to a part of its file, and said nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** A carrier's own JSON had a header named `document`, with the bill's number, and the cargo beside it. The bill committed to the header alone, so a copy with other cargo was the same bill.

**Cause.** It is that of [the wrapped forgery](cli7-wrapped-forgery-gets-good-title.md).

**Fix.** The issue commits to the inner document only if that has all of DCSA's fields, or if nothing but a request's fields and a bulk line's terms stands around it. Any other file is issued whole.
A bill that an earlier release committed the other way still gives its receipt to a repeat. Its cargo stays unproved, and only a new issue can mend that.

**Test.** `TestNoFieldsAroundADocumentGoUnproved`. On the old code it stops at the forgery, so only the tester's script was seen to fail on this part.

**Cost.** None.
