# A document in an envelope became the opposite kind of bill

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** A sea waybill inside `data`, whose party had a Tidewater code, was issued to order with no flag, and endorsed.

**Cause.** A regression of [client-saved-issue-refused-after-upgrade](client-saved-issue-refused-after-upgrade.md). The parties were still read from the envelope, and the kind no
longer, so it was guessed from the party's role.

**Fix.** The kind is read again. It gives way only to a flag that gives the title.

**Test.** `TestADocumentInAnEnvelopeKeepsItsKindUnlessFlagsGiveTheTitle`, and the find's script.

**Cost.** None. As in 0.2.0, `--endorsee` or `--blank` makes such a document a bill to order, whatever it says.
