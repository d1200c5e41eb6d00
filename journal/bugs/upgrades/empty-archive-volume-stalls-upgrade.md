# A young ledger's archive volume was called "not mounted" after the upgrade from 0.2.0

**Found by** an independent test of the fixes for volumes, on real processes, by a model.

**How it showed.** A node of 0.2.0 had a volume bound at `data/ledger/archive`, and under 33 entries. Started on 0.3.0, it waited for that volume, which was there. 2 runs of 2.

**Cause.** [The fix for bound folders](../disks/bound-volume-not-awaited.md) took any empty folder that 0.2.0 had listed for a bare one. But no file is in the archive before the first full bundle.

**What did not work.** The first fix left the archive out of that check, and so [a late one was not waited for](late-archive-volume-at-upgrade.md). It also missed an archive that is a link to an empty folder on its volume, which still stalled.

**Fix.** Both checks ask the ledger's base whether anything must be in the archive.

**Test.** `TestAnEmptyArchiveThat020ListedIsWaitedForUnlessTheLedgerIsYoung`.

**Cost.** None.
