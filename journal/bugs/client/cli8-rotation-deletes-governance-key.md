# A rotation deletes the only governance key

**Found by** an independent test of the clients, by a model.

**Promise.** P113: a rotation can be finished after any failure. P81: no command destroys evidence or replaces a key.

**What happens.** One `stat` of `governance-0.key` fails with EIO. `member key rotate` deletes that file, and exits 0 with no warning. `member key adopt` does the same, also to `writer-1.key`. The window is a single call.

**Cause.** `removeUnadopted` in client/profile_adopt.go calls `removeCopy(path, path)` for a founder's profile. That ignores the errors of `os.Stat`, and `os.SameFile` is false for a nil, so the key passes for a spare copy of itself.

**Script.** `run` moves one EIO through the calls of successive rotations, on a FUSE disk. `--control` fails no call. It needs root, fusepy and ../lib.

**Fix.** A file that cannot be examined is not known to be a copy, so `removeCopy` leaves it. Its four callers share that rule. It costs nothing, and has had no second tester.

**Test.** `scripts/known-issues cli8-rotation-deletes-governance-key`.
