# A program was answered from before what another had just shown it

Found by an independent test of the SDK, by a model.

**How it showed.** A feed's handler ran `list --stale` on the same profile, and was answered from before the event that it had been given.

**Cause.** The session was stored once a second and at `Close`, and an open client never read it again.

**Fix.** The session is stored before an answer is returned, by renaming the client's file in `session/`. Each read first looks whether that
file is still there: a program that stores a larger size removes it. The folder's format is unchanged.

**Test.** `TestEveryReadBesideAFollowerThatLags` and `TestAWriteIsInTheProfilesSessionBeforeItsCallerHearsOfIt`.

**Cost.** One lstat for each read, and one rename for each new size. While other replies are due, a write stores its certificate's size, so
that is one rename for each commit. Ephemeral clients pay nothing. The file is not synced, so a power cut of the client's machine can still
lose the last seconds. A profile that cannot be written keeps no session, which `Close` reports.
