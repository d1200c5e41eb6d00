# The operator's tools of 0.5.0, tested

A model that wrote none of the code tested commit ba674ce0, with ca586779 as release 0.4.0. It found six bugs. Two can cost saved writes, and two hold up a recovery. The upgrade itself lost nothing.

## Method

The unchanged programs ran as separate processes on three cores, mostly with four voters. SeaweedFS served the buckets, and small memory volumes stood for full disks.
A client wrote up to about 100 records a second, and kept each receipt. A separate checker compared those receipts with the entries of a new export, apart from any beside an accepted loss. Where nothing was lost, it also computed the Merkle root. Each such export was audited.

## What held

**Random sequences.** Thirteen runs began on 0.4.0 and ended at version 5. Four had about 290,000 entries. All 54,859 receipts that were compared were kept. Nodes were often killed as they started, and installations of orders were killed too.

| step | times |
|---|---|
| recovery, about half of them just after a vote to change nodes | 29 |
| replacing a node | 28 |
| moving a node, or moving a folder to a volume | 19 each |
| giving, changing or removing a bucket | 31 |
| restoring an old disk, or putting packs back | 19 |
| wiping one disk, or every disk in turn | 13 |
| the same damage on every node, with any loss accepted | up to 18 |
| removing every node's state | up to 5 |
| vouching for the disks or counters of two or more voters | 3 |

Seven more runs ended early, six by faults in the test's own script and one because a port was taken. They are not counted.

**Upgrades.**

- A ledger with a bucket and a recovery behind it was upgraded at 4,000 writes a second. One upgraded node was taken back by replacing it. Of 200,000 writes none was unknown or wrong, and the longest took 79 ms.
- An offer, a waiting transfer and a waiting presentation of 0.4.0 were finished under version 5. Old cursors, anchors and monitors went on, with no event missed or repeated.
- Five nodes that were started on 0.5.0 before the vote went back to 0.4.0.
- A node that had missed both votes, a retired node, and a voter whose order was installed only after the upgrade all came up on 0.5.0.

**Recovery and backups.**

- Eight recoveries followed a kill of all nodes up to 15 ms after a transition was logged. They kept all 2,404 receipts.
- A backup with void and true packs mixed passed three audits, gave three plans, and restored the history.
- After a recovery, old packs brought back 786,400 entries. In another, a bucket brought back 524,288 whose loss had been accepted.
- `node fill` was killed about 30 times and `recover sign` 17 times. Each then finished.

**Full disks.** Four layouts of a node's volumes each stopped with exit 4, also in 12 more starts, and lost nothing. `export`, `audit`, `recover plan` and `recover install` failed cleanly, and finished once there was room.

## Finds

Each has a script that showed it at least twice, and a control that passes.

1. `ops6-manual-backup-lacks-snapshot`: after an accepted loss, the manual's backups restore nothing past that loss. The plan dropped 500 of 500 later writes. The manual says that only an export and `*.pack` are worth copying, but a restore needs the archive's snapshot too.
2. `ops6-export-past-base-fills-nothing`: an export that ends one write past a recovery's base gives back none of the kept history. If it is the only copy, the members must accept the loss of those entries.
3. `ops6-wrong-supports-blocks-recovery`: if 0.5.0 was accepted without `--supports 5`, its `recover plan` fails with "already accepted".
4. `ops6-recovered-nodes-refuse-accepted-release`: if 0.4.0 made the new nodes' cards, the recovered nodes refuse 0.5.0 though the members have accepted it. Nothing commits until a majority is started on 0.4.0.
5. `ops6-ready-before-snapshot`: after an accepted loss, a node is called ready before it has stored its snapshot, even if it cannot. It also needs 256 MiB more than the manual says.
6. `ops6-early-start-changes-folder`: 0.5.0 changes a folder and counter of 0.4.0 before the vote, against the manual. No harm followed.

## Earlier suspicions

- A1: vouching for another node's disk was refused, on upgraded nodes.
- A2: cutting 500 KB from a full pack on every node cost 4,096 entries, as the manual says.
- C4, in an even set with an honest leader: two of three joiners lost their disks in a transition. Vouching for their counters brought the ledger back in four runs of four.

The others of parts A and C were not tried.

## Leads with no time

- Logs that are damaged near their ends on a majority (A3, C5), a destroyed `gaps.json` (A9), and memory when a large range comes from an export (C13).
- By the code, a node that gets a bucket never removes the snapshot in its archive.
- By the code, a disk that fills while a plan starts from a state gives a shorter plan with a warning, and no error.
- Observers, running gateways, a full platform volume, and power cuts that drop unsynced writes.
