# A kill after a loss of history destroyed the ledger

**Found by** an independent test of disk faults, by a model.

**How it showed.** Three running nodes lost the same 32 entries, and the members accepted that. All were ready. After a kill, all three
stayed in `mending the stores from peers` for good.

**Cause.** The state went to disk only every 32,000 entries, and counted on a replay for the rest. A replay cannot pass a hole, so
memory held the only copy of what those entries had done. On a quiet ledger that lasted for days.

**Fix.** At each step the pipeline has the state saved beyond the last hole (`pipeline/holes.go`, `state/saving.go`). It tells the ledger of an
accepted loss only once that is on disk, so the node is neither whole nor ready before. A hole that is not accepted keeps it from being ready anyway.
The state also goes to disk 10 s after a change, since damage can lie unnoticed.

**Tests.** `TestAKillAfterAnAcceptedLossCostsNoRow` (package `join`, real processes) fails on 0.2.0. `TestTheStateIsSavedOnRequest` and
`TestAQuietStateIsSaved` cover the saving. The fault scenario `shared-damage` kills all nodes, or cuts their power, after damage that they share.

**Cost.** Below about 3,000 entries a second the store writes a small table every 10 s, and so merges more often than before. No format changes.

**What was left,** until [the state was saved with each pack](ops5-unnoticed-loss-ends-ledger.md). If every copy of an entry is destroyed within 10 s of its commit, and every node dies before it has noticed, the entry and its rows are gone.

**Wrong turns.** The first process test waited a minute on each node, for a read that can never be answered.

**The find's script** can no longer set its case up, since a node now mends that damage from its memory. A first replacement pushed the entries out of memory with large records. That was less strict: it passed on ed60c38
in three runs of four, probably because those records make the node save its state. The second only kills and starts each node before the damage. It shows the bug on ed60c38 in three runs of three, and holds now.
