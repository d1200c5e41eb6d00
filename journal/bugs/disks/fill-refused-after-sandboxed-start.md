# After a start in a sandbox, `node fill` said that a mounted volume was not mounted

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** The unit's `ReadWritePaths=` bound a linked folder onto itself. From a shell, which has no such mount, `node fill` exited 1.

**Cause.** [The fix for links](linked-volume-not-awaited.md) demanded every mount point that it had ever seen. The same held for a part that is no link.

**Fix.** `data.volumes` notes the folder's inode. While that is the same, a missing mount point does not count, though a missing device still does. Passing any folder that holds data would have been simpler,
but an old copy that was left under the mount point does too.

**Test.** `TestAMountThatOnlyASandboxHasIsNotWaitedFor`, for each part, linked or not.

**Cost.** One more word for each volume, which 0.2.0 ignores.
