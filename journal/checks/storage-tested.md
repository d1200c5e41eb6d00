# The new storage, tested by an operator

A model that wrote none of [packs](../../docs/storage.md#packs), labels or `node vouch` tried to break them on real processes. It worked from the manual, and
also read the code to choose its cases. It found no lost write and no wrong answer. It found two halts, and fixed both.

## Method

Each run had three nodes on loopback, in network and mount namespaces of its own. The ledger had been written by release 0.3.0, with 600,000 entries unless a row says otherwise.
`tidewater bench` sent 200 to 4,000 writes a second and checked each answer, and a loop of `record put` kept its receipts. Each run ended with the same check:

- Every kept receipt verifies, and can be renewed from an export, which proves that the export extends it.
- Each of the three nodes gives a whole export, their tiles are equal, and one passes its audit.
- Each node gives receipts for five old positions.

Up to four runs shared four cores, and the machine's load was 20 to 115 on 32 cores. So the runs say nothing of the 2 s bound.

## The runs

| what was done | result |
|---|---|
| A plain upgrade of all nodes. | Held. |
| 2.6 million entries were upgraded node by node, with 60 rounds of kills of one node or all during the migration. | Held. The script started a node too early 14 times, so some kills met no process. |
| 55 random steps, and 70 in a second run, on one node or all, across a merge: `cp` and `rsync` of old packs, half copies, a peer's packs and drafts, another ledger's packs and old files, whole and half files of 0.3.0, removals and kills. | Held. |
| 53 random steps with no backup, across the migration and two merges: packs and drafts were moved off all nodes to another file system, and back into any node, with kills. | Held. |
| No node had a sound copy of a pack: each was cut short, lacked most of its index, or had other bundles damaged. Each node had a different pack only. All packs were away, with `roots`. Files of 0.3.0 came back with no index. All states were lost with the first pack. | Held, except as told below. |
| A ledger of 0.3.0 had an accepted loss, a flipped bit on each node, a lost index and a cut file. It was upgraded, exported, and one node was wiped. Then the lost file was copied back slowly. | Held, and the lost range returned to all nodes. |
| Volumes were late, swapped between nodes, old, or unmounted under running nodes. Labels, lists and counters had flipped bits. | Held, in two runs. |
| A backup of the whole archive folder was copied into all running nodes, which were then killed. | **Halted:** see [the bug](../bugs/disks/label-copied-with-packs.md). Held after the fix. |
| An upgrade with 12 MB free on each archive's volume, and then volumes that were quite full. | **Halted:** see [the bug](../bugs/storage/merge-fills-the-disk.md). Held after the fix. |
| At the upgrade, an old copy lay under a late volume and the platform's volume was full. Later all nodes were restored from live backups and vouched for, and one whole `data/` was full. | Held. The restored nodes took no write and answered no read until two true disks were back. |
| Each form of `node vouch`, on a running node, a healthy one, two restored ones beside a lagging third, two wiped ones, and three with no counter. | Held. Needless words were refused, and so were those that the counter disproves. |
| Two of three nodes with 2.7 million entries were wiped, vouched for, and killed while they caught up. | Held. |
| Counters and bases were moved away and put back, bases were lost or damaged on two nodes, a wiped node was given a peer's packs, and bits were flipped in live packs. | Held. |
| Root copied packs in that the node's user could not read. | The node ran on, and then did not start until `chown`. That is by design, and the manual now says so. This run had no final check. |

Three cases failed through the tester's own faults, and were repeated after the script was mended:

- Cutting 500 KB off a pack on all nodes took records as well as the index, so the whole pack counted as lost until a backup came. The manual names that limit. With 300 KB cut off, the nodes mended each other.
- Twice the script restarted a killed node within milliseconds, while its lock or its port was still held, and the node stayed down. One of those runs then failed its check, since that node gave no export.

## What stays

- With its counter lost, a node takes `vouch --for disk` for a copy of another node's folder, though the label there names that node. The word is false, and the manual warns of that. But the node could have known,
  if opening a folder did not first replace its label.
- After `vouch --for volumes`, the true volume counts as an old copy when it comes back, and needs a second word. The manual told operators only to put the old disk back, and now says this too.
- Another ledger's `*.entries` file keeps every old index of its segment in the archive, until the operator moves that file away.

Power cuts, read errors of a real device, more than three nodes, and folders of 0.1.0 and 0.2.0 were not tried.
