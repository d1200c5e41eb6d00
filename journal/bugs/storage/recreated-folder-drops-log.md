# A deleted folder that was made again at once, or lay behind a link, cost all that memory held

**Found by** an independent review of the latest fixes, by a model.

**How it showed.** After `rm -r data/ledger && mkdir data/ledger` under three running nodes, saved writes were gone and the ledger stayed halted. So too when the target
of a linked `ledger/` was removed. For `archive/`, entries that all nodes had in memory were lost.

**Cause.** `guard.remake` acted only if the folder's name led nowhere, and tried to make the folder at a link's own name.

**Fix.** The guard notes each folder's target and the mount point above it. Once the folder is known to be deleted, it makes a link's target again, or takes the folder
that has its name now. Both need the same mount point, so the bare folder of a volume that has been unmounted is never written to. A device number would not tell that for a bind mount.
A folder that has a mark, a log or an archive is somebody's copy, and is left alone.

**Tests.** `TestAFolderThatIsMadeAgainOrLiesBehindALinkGetsWhatMemoryHolds`, `TestACopyThatTakesThePlaceOfARemovedLedgerIsLeftAlone`.

**Cost.** A few system calls when the stores open.
