# An anchor behind a link that led nowhere was replaced, and a fork was missed

**Found by** an independent test of the auditor's tools, by a model.

**How it showed.** `monitor` and `anchor` ran once while the volume behind a linked anchor was away. Each put a plain file in the link's place, which pinned the other side of a fork, and exited 0 from then on.

**Cause.** A link to nothing passed for "no file yet". Every caller of `files.Replace` had that flaw, so receipts too.

**Fix.** `files.CheckReplaceable` refuses such a link, and says which file to bring back.

**Test.** `TestReplaceKeepsLinksAndPipes` failed before. `TestAnAuditorFollowsALedgerThroughAChangeOfNodes` runs the command, and the tester's script passes.

**Cost.** A link that is made before its file exists is now a wrong call. Name the file itself the first time. A running monitor exits with 2 if its linked anchor is away.
