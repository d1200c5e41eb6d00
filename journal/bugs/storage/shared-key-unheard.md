# A node drops its packs before it has heard that another has its key

**Found by** reading, by the model that made [the fix for restarts](sto6-restart-forgets-shared-key.md). **It is open.**

**How it shows.** A node has never heard the other's key, or has lost `ledger/sharers`. It drops its packs while the other is down, and does not fetch them back. Two other members must hold them at the drop, so nothing is lost, but the count is one too high.

**Cause.** A node that is down cannot be asked, and one member's claim does not make a node fetch its packs back. That fix's page says why both cures were rejected.

**Test.** `TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges` has the expected failure.
