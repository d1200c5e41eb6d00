# A revoked key's repeat of a saved write is told "not now"

**Found by** a reading of the promises, by a model, as [contradiction X11](../../checks/contradictions.md).

**How it shows.** A write is saved, and its key is rotated. Under the old key, the repeat is "not now" with the rule `forbidden`: exit 3 from the command, and 503 with no `may_be_saved` from the gateway.
On real processes it was never "refused". The answer says to repeat the write under a live key, which gives the receipt. But a program that takes "not now" for "not saved" is misled.

**Cause.** Nodes tell a revoked key nothing, and `Error.unjudged` makes that "not now".

**Fix.** A write that ends on `forbidden`, or whose preparing read does, is "unknown" with `MayBeSaved`. The change is made as the error leaves the client, since the outbox and the check of refusals branch on "not now".
A gateway whose own key is revoked says the same of its tokens' writes. A preview sends nothing, and stays "not now".

**A slip.** At first the client's own steps no longer saw the rule, since they ignore that of an unknown result. A profile whose key was revoked could then not draft a new one, which `TestAProfileWhoseKeyIsRevokedDraftsANewOne` caught.

**Cost.** A key that was never admitted is told "unknown" too. A node cannot tell it from one that the roster has forgotten.

**Test.** `TestTheRepeatOfASavedWriteUnderARevokedKeyIsUnknown`, which was an expected failure.
