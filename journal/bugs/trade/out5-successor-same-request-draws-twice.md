# A successor that repeated a presentation in its own name drew twice

**Found by** an independent test of the fixes to writes' outcomes, by a model. The successor was the credit's nominated bank, and sent the leaver's request unchanged, as the error had advised.

**Cause.** The [checks for a successor's repeat](sdk5-successor-repeat-draws-twice.md) ran only for a write in the leaver's name.

**Fix.** For a write with a reference in the signer's own name, the rules look the reference up under each leaver for which the signer acts. If that entry is in the history of the same document or record, the write is a conflict
that names the entry. Before version 5 this is the leader's objection, and "not now".

**A first attempt that failed.** Nodes did not fetch the leavers' rows ahead, and `TestRulesAgreeWithNaiveTwin` said so. `LeaversKeys` now names them for the rules, the node and that test.

**Not chosen.** A check in the client would add a read to every member's writes, and miss `Submit` and old clients.

**What remains.** A leader of 0.4.0 saves the repeat. A certification is in no history, so it is saved again, which changes nothing.

**Test.** `TestASuccessorsRepeatInItsOwnNameIsNotSavedAgain`, which failed before the fix.

**Cost.** A successor's new write needs another reference if its leaver happened to use the same one on the same document. Each write with a reference scans the roster for leavers,
and a successor's reads one more row for each of its own. That was not measured.
