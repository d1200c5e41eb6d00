# A token that was write-protected, or short of sessions, signed nothing

**Found by** an independent test with a mock of such a token, by a model.

**How it showed.** Every command exited 3, with `CKR_TOKEN_WRITE_PROTECTED` or `CKR_SESSION_COUNT`.

**Cause.** `logIn` opened four read-write sessions, and gave up if one was refused.

**Fix.** It opens one, which is read-only if the token gives no other. It opens up to three more only while all are at work, and goes on without them if they are refused.
Taking as many as were free at the start would have left none for the next program. Both codes now come with a remedy.

**Test.** `TestOneReadOnlySessionIsEnoughToSign`. It needs a seam that the old code lacks, so only the tester's script has shown the bug. That now holds.

**Cost.** None.
