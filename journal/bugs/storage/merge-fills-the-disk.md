# A merge that lacked room stopped every node

**Found by** an independent test of the storage, by a model.

**How it showed.** Three nodes of 0.3.0 had 12 MB free on their archives' volumes. Each was upgraded and became ready. Within
10 s all three stopped with `no space left on device`, and again after each start. They could not go back to the old release either.

**Cause.** The migration is a merge, and a merge writes a second copy of a segment before it removes the first. Any failed write stops the node. All nodes merge the same segment
at the same time, and a segment of the largest records takes 16 GB.

**Fix.** A merge is never needed for a right answer, so it waits until the disk has room for twice its files and four log files. The second share is for what is written meanwhile.
To give the merge up at its first failed write would not do: by then the disk is full, and the next write of the state or of new history stops the node.

**Test.** `TestAMergeWaitsForRoom`, which failed before. On real nodes the same upgrade now goes through with no write over 0.1 s, and the migration ends once the volumes have grown.

**Cost.** On a nearly full disk, short packs and old files stay unmerged.
