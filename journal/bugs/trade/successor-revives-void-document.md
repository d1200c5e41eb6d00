# A successor made a void document live again unasked

**Found by** an independent test of the clients, by a model.

**How it showed.** After a succession, `bill issue --in-name-of` with the void bill's own file and no `--version` was saved.

**Cause.** The [guard](void-document-live-unasked.md) compares commitments, and those depend on the member's salt secret. A successor has another. So may a member whose keys
a vote has replaced, which had the same bug.

**Fix.** If a void bill has an issue that another member signed, or a key from before the present governance key, the client does not pick the version. It is a wrong call that names the one to give.

**Test.** `TestWhoeverLacksTheSaltOfAVoidDocumentMustNameTheVersion`, on real processes.

**Cost.** Such an issue needs `--version` even if the file is new, or the secret was kept: a profile does not record where its secret came from.
