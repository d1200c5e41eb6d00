# A leaver's preview of a conflict said "not now"

**Found by** an independent check of 0.4.0, by a model.

**How it showed.** The write was refused as a conflict (409), and its preview gave 503.

**Cause.** The preview fetched the entry that had used the version without naming its document. A leaver gets another's entry only if it does, and the refusal was softened as a revoked key's is.

**Fix.** The preview names the document, as a history does. The check before a filing shares that code.
A leaver may read no record, and without the row a refusal cannot be told from a repeat. So its preview of a record is now a wrong call that says why.

**Test.** `TestALeaversPreviewOfAConflict` fails on the old code.

**Cost.** None.
