# A node that is restarted while it rebuilds its state carries no detours

**Found by** an independent test of a write's path, by a model.

**Promise.** P38 and P18: a member that reaches only its own node is served by detours while that node catches up or mends.

**Case.** Three voters hold 2,000,000 small records. n3 loses its state, and begins to replay its ledger. It is killed about a second later, and started again.
A client that reaches only n3 then waits for the rest of the replay: 2.6, 2.5 and 3.1 s. Without the kill (`--control`) it waits 0.5 to 0.6 s.
The wait is the replay's length, so costlier entries should make it longer, and a faster machine may stay under 2 s.

**Cause.** `guideWhileRebuilding` (internal/node/standby.go, 9f83f2fc) stands by only if the state is empty or this process has reopened its stores.
The first replay has stored a part of the state, so the next start passes for a plain one, and keeps its port closed while it replays 1.7 million entries.
Lead D11 is akin, but is about the tail that a plain kill leaves.

**Fix.** The node also stands by if its state is further behind the ledger than a crash can leave it, which is 524,288 entries. The client then waits 0.5 s.
A restart in the last part of a rebuild still passes for a plain one, and costs as much as a crash in a rush.

**Test.** `scripts/known-issues path8-restart-in-replay-is-no-guide`.
