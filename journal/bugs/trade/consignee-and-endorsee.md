# A document with a consignee and an endorsee was saved, and then refused

Found by an independent test of the SDK, by a model.

**How it showed.** The answer depended on the order of the document's keys, and on whether the terms had been completed before.

**Cause.** Each party was compared with the terms as filled so far.

**Fix.** The party that has the title goes first: the endorsee of a bill to order, or the consignee of a straight one. The other is compared
only if the document does not say which member has the title.

**Test.** Five new rows of `TestTermsOfAnIssue`.

**Cost.** None.

Refusing such documents always would have been as consistent, but ledgers hold some, and their repeats must find their receipts.
