# A young ledger's late archive volume is not waited for at the upgrade

**Found by** an independent test of the operator's tools on real processes, by a model.

**How it shows.** Three nodes of 0.2.0 had volumes bound at `data/ledger/archive`, and about 60 entries. At their first start on 0.3.0 bare folders were bound there. They did not wait, and archived about 3,000
entries into those. With the volumes back, all lacked that history: they stayed `opening` in 2 runs of 3, and were `history-partial` in the third. A fourth run, at fe35267, stayed `opening`. With the volumes on time all is well.
The same showed once from 0.1.0, which has no list of volumes, behind a link.

**Cause.** `lacksItsFiles` does not wait for an empty archive of which the base expects nothing. The list that 0.2.0 wrote does not say which device the volume was, and a young ledger's archive is empty either way.

**Tried.** Waiting for every empty archive [stalled sound upgrades](empty-archive-volume-stalls-upgrade.md). Waiting only if the folder is on its parent's device was not tried. It would stall an upgrade whose archive is rightly bound from that device.

**Cure.** Nothing is lost while the bare folders are kept. Copying their files to the volumes brought all nodes back, and docs/storage.md says so. No node's message does.

**Test.** `TestAYoungLedgersLateArchiveIsWaitedForAtTheUpgrade` is expected to fail, as `young-archive-late-at-upgrade`. It stands against the young case of `TestAnEmptyArchiveThat020ListedIsWaitedForUnlessTheLedgerIsYoung`: without root,
the two folders look the same, so a fix must give that one a device of its own.

**Fixed in 0.4.0** by [labels](../../decisions/labels.md): the node waits, and its operator can vouch for the empty archive.
