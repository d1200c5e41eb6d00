# Another ledger's archive was served, and overwritten

**Found by** an independent test of disks, by a model.

**How it showed.** A node that was started with another ledger's volume at `ledger/archive` gave a feed of 46,650 events that its ledger never had, and wrote into the other's files.

**Cause.** Only `data/` said whose it was. The archive's checksums cover where a bundle belongs, but not in which ledger. Another ledger's state counted as damage, and was replaced.

**Fix.** `ledger/`, `ledger/archive/` and a `state/` that is a volume each get a `ledger-id`. All are checked before anything in them is opened, and the node refuses to start.
Parts from earlier releases have no mark, so `ledger.CheckOwner` reads them first: the first entry in archive, base or log must be the genesis, and the archive's index must not contradict the base's edge. Another
ledger's state is refused too. The marks are written only after that.

**Test.** `TestAnotherLedgersVolumeIsRefusedAndLeftAsItIs`, which failed before. The find's script and its control exit 0.

**Cost.** Up to three small files, which earlier releases ignore.

**Limit.** An unmarked foreign archive passes if it lacks its first bundle and also every hash on this base's edge. A foreign part that was unmarked is judged only by these contents.
