# A profile whose writer key was revoked could not draft a new one

**Found by.** An independent test of the fix for a lost writer key, on the real programs, by a model.

**How it showed.** The member's only live key was lost with its server. On the first profile, `member key rotate --prepare` said that no member has this connection's key.

**Cause.** A client counted as stranded only if its key was missing or could not sign. A revoked key signs well.

**Fix.** If the nodes refuse the key of a rotation that is offline and names a place, its steps run again without that key.

**A first attempt failed.** Each run drafted yet another key. The refusal of the connection was taken for a refusal of the pending key, and that key's file was deleted, though the ledger had added it. It is now kept.

**Where else.** The new key of an unfinished rotation may be the revoked one. It is then given up, as [a dead one](ctl5-dead-hsm-blocks-offline-rotation.md) is.

**Test.** `TestAProfileWhoseKeyIsRevokedDraftsANewOne`, which failed before the fix.

**Cost.** One refused connection for each run, until the profile has its new key.
