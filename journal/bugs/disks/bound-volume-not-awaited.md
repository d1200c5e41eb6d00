# A late volume behind a bind mount was taken for an empty disk

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** Each node's volume was bound at `data/`, as a container does. Two of three restarted before it was mounted, began anew and advanced their counters. On their volumes they then had old disks.

**Cause.** The node asked only whether the part was a mount point, and a bind mount of a bare folder is one.

**Fix.** For all four parts, `data.volumes` notes whether the folder is another device than its parent (`datadir/mounts.go`). That is not enough if the bare folder is on a third device, as it is where
a container's own root holds the node's folder. So it also notes the folder's path within its file system. If that has grown at the front, as from `/n1` to `/mnt/volume/n1`, and no node has used the folder, the node waits.

**What did not work.** At first the device was demanded of any bound folder. That stopped [the cure for a full disk](full-disk-move-while-unit-restarts.md) where the data had been moved to a folder
on the parent's device. So a bound folder that a node has used passes (`TestDataThatWasMovedToABoundFolderIsNotWaitedFor`).

**Test.** `TestABareFolderThatIsBoundInAVolumesPlaceIsWaitedFor`, with a written list, since only root can mount. Both kinds were also run on real mounts.

**Cost.** An empty folder on a shared volume that replaces a whole volume is waited for, until `data.volumes` is removed.

**What is left.** The list of 0.2.0 has neither note, so with it the node waits at any empty folder that is listed. An old copy of the data in the bare folder is taken for moved data (`old-copy-under-late-volume`, expected to fail).
The node then catches up as from a backup, and only the counter could tell the two apart, after the folder has been opened. Nor can it be told if the bare folder is on a third device, and the volume was itself a folder of another name that was bound there.

The archive of a young ledger is rightly empty. That took two more fixes: [one](../upgrades/empty-archive-volume-stalls-upgrade.md) and [its opposite](../upgrades/late-archive-volume-at-upgrade.md).

**Without the fix.** A review by another model found that 6e744b2 had no test for the empty archive. `TestAnEmptyArchiveThat020ListedIsWaitedForUnlessTheLedgerIsYoung` came later, and failed without either of those two fixes.

What was left here was closed by [labels](../../decisions/labels.md).
