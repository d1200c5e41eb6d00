# A recovered node opened its folder under a release that was not accepted

**Found by** a model's review of [the fix for releases that start too soon](ops6-early-start-changes-folder.md).

**How it showed.** A new voter of a recovery, with no proof of a later directory, opened its folder under any release. It took no part, but the earlier release might not have read that folder again.

**Cause.** An order does not list the accepted releases. So the node had to look in its ledger, and it opened its stores for that. To refuse would have brought back [a halt](../recovery/ops6-recovered-nodes-refuse-accepted-release.md).

**Fix.** The node now reads its folder as a plan reads a disk, which changes nothing (`recovery.RosterOn`). It waits unless that roster accepts its release. If it cannot read the folder, it says why, and waits for a proof from the others.

**Not taken.** `recover install` could store the releases. But the folders that matter are those that 0.4.0 has installed, and they would have no such note.

**Elsewhere.** `node fill` and `node vouch` share the check.

**Test.** `TestRecoveredNodesRunAnAcceptedReleaseThatIsNotOnTheirCards` had the expected failure, on real nodes. It also starts them on a release that only the ledger accepts.

**Cost.** One more replay, with room for the state in `TMPDIR`. That happens only under a release that is on no card of the order, and has neither installed nor last run the node.
