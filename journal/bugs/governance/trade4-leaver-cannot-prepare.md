# A member that had left could not revoke a key from its vault

**Found by.** An independent test of trade on the real programs of 0.4.0, by a model.

**How it showed.** `member key revoke 2 --prepare` said "bank5 is not a member, and so has no governance key". The stolen key then moved a bill.

**Cause.** `Client.draft` refused a member that had left, though the rules take its changes of keys and controls.

**Fix.** The client no longer has that rule of its own.

**Where else.** Every test of `Left` in `client`, `cmd` and `internal/member`. The others only choose what to show.
A member that had [lost its only writer key](lost-writer-key-cannot-prepare.md) could not draft either.

**Test.** `TestAMemberThatHasLeftRevokesAKeyFromItsVault`, which fails on the old code.

**Cost.** None.
