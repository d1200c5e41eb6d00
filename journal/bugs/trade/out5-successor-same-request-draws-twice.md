# A successor that repeated a presentation in its own name drew twice

**Found by** an independent test of the fixes to writes' outcomes, by a model. The successor was the credit's nominated bank, and sent the leaver's request unchanged, as the error had advised.

**Cause.** The [checks for a successor's repeat](sdk5-successor-repeat-draws-twice.md) ran only for a write in the leaver's name.

**Fix.** For a write with a reference in the signer's own name, the rules look the reference up under each leaver for which the signer acts. If that entry is in the history of the same document or record, the write is a conflict
that names the entry. Before version 5 this is the leader's objection, and "not now".

**Not chosen.** A check in the client would add a read to every member's writes, and miss `Submit` and old clients.

**What remains.** A leader of 0.4.0 saves the repeat. A certification is in no history, so it is saved again, which changes nothing.

**Test.** `TestASuccessorsRepeatInItsOwnNameIsNotSavedAgain`, which failed before the fix.

**Cost.** A successor's new write needs another reference if its leaver happened to use the same one on the same document. A successor's writes that have a reference are judged in their turn, not in parallel,
with one more read for each leaver. That was not measured.
