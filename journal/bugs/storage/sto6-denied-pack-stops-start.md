# A pack that the node might not open stopped its start

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** While a node was stopped, root replaced one of its packs by a copy that only root may read. The node exited with "permission denied". Had the pack been deleted, it would have started and fetched it.

**Cause.** [An earlier fix](lead4-root-copied-pack-stops-next-start.md) refused a start at which such a pack would leave a new hole, so that nobody would take it for lost.

**Fix.** The node starts, and fetches the range. Its status counts such packs as `denied_packs`. While any node has one, `status` says to keep that node's data if a range seems lost, and a vote to accept a loss is refused without `--anyway`.
Tools that have no peers still refuse to open the ledger, and so does a node that can open none of several packs, whose whole archive has the wrong owner.

**Where else.** Once the node has recorded the hole, a recovery's pool opens the ledger too. It now notes such packs among the source's troubles.

**Tests.** `TestAStartWithoutOnePackThatMayNotBeOpened` had the expected failure. It now opens the ledger as a node does, and as a tool does. The test of the guard on votes has a new case.

**Cost.** A spare pack that may not be opened also holds up a vote on a loss.
