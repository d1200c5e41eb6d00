# A saved repeat becomes a wrong call on a full disk

**Found by** an independent test of the clients, by a model.

**Promise.** P17 and P72: the printed repeat is the same write, and "saved" stands.

**What happens.** A repeat with `--attempt` is saved, and the bill comes back. With the profile's disk full, the same repeat exits 2, and says to "name the version that the document is at". Doing so transfers the bill again.

**Cause.** `AsAttempt` calls `files.CreateOnce`, which writes a temporary file before it looks for the stored version.

**Script.** `run` needs root, for a tmpfs. `--control` leaves room on it.

**Fix.** `files.CreateOnce` writes nothing if the file is there. It costs nothing, and has had no second tester.

**Test.** `scripts/known-issues cli8-attempt-forgotten-on-full-disk`.
