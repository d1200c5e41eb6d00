# An audit passed a period whose end it had not seen

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** With the last pack left out, `audit --until` said "Valid" and exited 0. Some 12,000 entries of the period were never read.

**Cause.** `Export.until` took all the packs if it found no entry from after the time.

**Fix.** Only a certified entry from after the period shows that the period is whole, since ledger time never goes back. Without one there is no verdict, and the message says where the packs end.

**Elsewhere.** `--since` and `--anchor` already give no verdict beyond the packs, and so does a period that begins before the first pack. An export refuses both `--since` and `--until`.

**Test.** `TestPacksThatStopWithinThePeriodGiveNoVerdict`, seen to fail on 0.4.0.

**Cost.** A bucket gets only full packs, so a quiet ledger's year may not be auditable from it for months. An export, or a copy of a node's archive, reaches further.
