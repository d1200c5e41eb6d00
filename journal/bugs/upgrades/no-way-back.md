# One start of a release before it was accepted stopped the ledger for good

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** Three nodes of 0.1.0 were started on 0.2.0 with no vote, and put back. 0.1.0 trusted no disk, and 0.2.0 was not admitted.

**Cause.** A node that was not admitted still migrated its state, confirmed itself by its own disk, and removed the counter of 0.1.0.

**Fix.** A node that finds a counter or a state of 0.1.0 does not open its data folder until the directory accepts its report (`node/upgrade.go`). It says
`not-admitted`, and asks the other nodes for the directory over the bulk protocol, which every release speaks. `node fill` refuses likewise. A folder of 0.2.0 needs no such wait, since the two
releases share a counter and their formats.

**Tests.** `TestAReleaseThatIsNotAcceptedLeavesAFolderOf010AloneUntilItIs`, `TestEveryOrderOfAnUpgrade`, and the fault scenario `go-back`, whose releases differ only in name.

**Cost.** The waiting node has no port open, so `status` shows it as down; `/readyz` and its log say why. If no node has saved the vote in `directory.json`, the old release must run once more.
`node fill` now needs the platform's folder.

**Not done.** Waiting also for a majority on the new release would make an accepted trial harmless, but would put every migration into the pause. And a ledger that
0.2.0 has already stopped in this way is not brought back: that would need this release to write a counter for 0.1.0.
