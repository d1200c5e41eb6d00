# The web verifier called receipts malformed after a vote on time

**Found by** a model that read the fix for [a renumbered copy](../consensus/expired-copy-renumbered.md). No release had it.

**Cause.** That fix gave a request's extras the flag 8, and only Go learnt it. After a vote on time every request has that flag, so the package and the page refused the receipt of each request's first entry.
No test noticed: no vector had the flag, and the test of agreement drew it only with no count behind it, which both verifiers refuse.

**Fix.** The web verifier reads the count, and refuses 0 as Go does.

**Tests.** The vectors `resets`, `clock-and-resets` and `clock-guard-and-resets` failed without the fix. The test of agreement now draws counts too.
