# A new node stored a snapshot though its bucket had a fresh one

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A node took over its predecessor's bucket, was slow to read the history, and uploaded a second snapshot.

**Cause.** A snapshot stopped counting after three looks that could not check it, even if the node had only yet to get its root entry.

**Fix.** Such looks do not count, unless a loss has been accepted. A replay then depends on the snapshot, so the node still does not wait.

**Test.** `scripts/known-issues sto5-replacement-uploads-snapshot-again` showed the bug on the old code.

**Cost.** While that entry is missing, a useless snapshot is replaced only when its interval has passed.
