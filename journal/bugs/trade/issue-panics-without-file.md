# The SDK panicked on an issue by commitment that it should have refused

**Found by** an independent test of the fix of [saved-issue-still-refused](saved-issue-still-refused.md), by a model.

**How it showed.** `Do` was given a straight bill with a `Commitment`, and with no `File` and no consignee. If its number was a live bill, the caller's process died.

**Cause.** That fix made a missing title an `ErrUnfit`, which until then had implied a file. The search for an earlier issue used the file.

**Fix.** With no file there is nothing that an earlier release read less of, so the objection stands, as it did before.

**Test.** `TestAnIssueByCommitmentIsRefusedForItsTermsThoughItsNumberIsTaken`.

**Cost.** None.
