# With its profile on a share, a client waited seconds for its receipts

**Found by** an independent test of the SDK, by a model.

**How it showed.** With a rename of 10 ms and 200 writes a second, the wait grew to between 6 and 10 s.

**Cause.** A reply's position was stored on the link's read loop. The next reply was not read meanwhile, so no two could share a visit to the disk.

**Fix.** A reply whose position the profile lacks waits on a goroutine of its own. Its caller still hears nothing until the position is stored.
Such a wait may now outlast the taking up of a recovery order. So a `Sighting` remembers its folder, and a void size cannot enter the new session.

**Where else.** Reads store their position on their callers' goroutines. [The other uses of the disk](hung-profile-hides-new-nodes.md) have their own account.

**Test.** `TestRepliesAreReadWhileTheSessionIsBeingStored` fails on the old code. In the tester's script the worst wait is now 0.03 s.

**Cost.** One goroutine for each reply that has to wait for the disk.
