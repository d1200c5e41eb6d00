# A request with a field of its own is issued, and then fails against its receipt (open)

**Found by** an independent test of [the fix for wrapped forgeries](cli7-wrapped-forgery-gets-good-title.md), by a model. That fix caused it, and stays, since a forgery with good title is worse.

**Cause.** The issue takes the document inside any wrapper if that document is complete. A check takes it only inside a plain request, since it cannot tell the carrier's fields from a forger's.

**Not tried.** The issue could refuse such a file, or a check could give no verdict in place of "invalid". The document inside verifies.

**Test.** `TestAFileThatIsIssuedPassesForItsBill` is an expected failure.
