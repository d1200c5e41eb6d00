# A successor's repeat of a put overwrote a later value

**Found by** an independent test of the fixes to writes' outcomes, by a model. The leaver's put in a shared record was saved, another member changed the record, and the successor's repeat put the old value back.

**Cause.** The checks for a repeat ran only for a write in a leaver's name, and a put is always in its signer's.

**Fix, test and cost.** They are those of [the presentation that drew twice](out5-successor-same-request-draws-twice.md).
