# The operator's tools of 0.5.0, tested again

This was an independent test, by a model, of commit 485f48ad, with ca586779 as release 0.4.0. It found seven bugs. Two can cost saved history, and both lie where a recovery meets an accepted loss. The upgrade lost nothing.

## Method

The unchanged programs ran as separate processes on three cores, mostly with four voters. SeaweedFS served the buckets. Under a load of up to about 100 records a second, a client kept each receipt. A separate checker compared those with a new export, apart from any in a tile with an accepted loss. The load and the checker came from an earlier test.

## What held

**The upgrade.** A ledger of 0.4.0 had 290,000 entries, buckets, three offers, four waiting instructions and a recovery. Three times it was upgraded by the manual and raised to version 5, while the benchmark of 0.4.0 offered 1,500 writes a second. Of 180,000 writes none was unknown or wrong, and the longest took 405 ms on busy cores. The first run then stopped on a fault of the test's script. In the next two:

- A program on the SDK of 0.4.0 wrote throughout, and all its 12,497 receipts were kept. The export and a bucket passed their audits.
- In the run whose output was read in full, the old offers and instructions went on under version 5. The old `audit` exited 3 and asked for an upgrade, and the new one resumed from its folder.
- An old cursor gave 117,543 events with no gap or repeat. The run before had compared it with a feed that was still growing, so that check was corrected.

**Random sequences.** Thirteen runs mixed 43 recoveries with losses, restored disks, vouching, replaced nodes and killed installs. The recoveries were from disks, old disks, exports and backups of packs. Exports, audits, monitors and backups ran alongside, and over 1,300 of those commands were killed. Twelve runs kept all 60,782 receipts that their bases covered. The other led to find 2.

**Recovery during a change of nodes.** Eight runs killed all nodes within 20 ms of a transition, and kept all 2,367 receipts. Each also ran a plan and a signature that were to be killed at a random change of the disk. Three exports that ended inside the transition went on after the recovery.

**Copies made half way.** A pack that was copied slowly into a running node, or cut off and copied again, closed its hole. An audit passed while its export was being updated.

## Finds

Each showed at least twice, and has a script whose control passes.

| | name | severity | what happens |
|---|---|---|---|
| 1 | `ops7-buckets-restore-nothing-past-loss` | high | After a loss of 32 recent entries, the only snapshot lies in the segment that is never uploaded. A plan from four sound buckets had 258,128 entries, and the control's 786,326. Every node had been ready. |
| 2 | `ops7-install-drops-hashes-of-lost-range` | high | With 992 to 1023 lost, a recovery from a sound disk also lost 0 to 991. If that disk had been replaced since the loss, its packs did not bring them back. One sentence of the manual warns that this may take an export. |
| 3 | `ops7-kept-entries-stay-in-void-pack` | medium | After a recovery from a bucket's snapshot, 38,304 kept entries were called lost, though four buckets had them. Copying the pack by hand mends it. |
| 4 | `ops7-vouch-takes-known-old-copy` | low | `node vouch --for disk` takes a false word that the labels disprove, and a saved write is lost. |
| 5 | `ops7-blame-stops-at-old-gap` | low | `blame` names nobody if its search meets an old accepted loss. |
| 6 | `ops7-hung-credential-process` | low | With a hung helper, a node calls its bucket up, stays ready, and does not end on SIGTERM. |
| 7 | `ops7-replaced-orders-receipt-not-void` | low | `verify` can give no verdict on a receipt from under a replaced order, and ask for that order. |

## Earlier leads

| lead | result |
|---|---|
| A2 | Refuted. Cutting 500 KB from a pack on every node cost 4,096 entries, as the manual says. |
| A3 | Not shown in eight runs with logs damaged near their ends. Five ended in a recovery, which voided at most three of the last writes, never without an objection. No node had dropped its frames in those five, so that path was not reached. |
| A9 | Refuted. Without `gaps.json`, the export proved all 38 writes beside its gap. |
| B18 | Not shown in one try. `blame` named only the restored node. |
| B19 | Shown for lost votes: `audit` exits 1 and says that the votes may be lost too. The manual admits that, so it breaks no promise. A revoked key was not tried. |
| C5 | Shown, within the manual's limit. Writes waited in all eight runs. In three the fourth voter was then started, and all 1,094 receipts were kept. |
| E7 | Shown, as the manual says. An old export passes without an anchor, and `--resume` misses damage to old files. No promise is broken. |
| G1 | Refuted for void packs and snapshots: each was replaced once. The scrub of snapshots and one older than `snapshot_days` were not tried. |
| G2 | The silent pass is refuted, since the plan objects to a log with a zeroed end. Packs from an export do get no verdict, which breaks no promise. |
| G3 | Refuted. The feed still refused its cursor after a late mark, and a profile that skipped an order was warned. |
| G6 | Shown. `roots`, `remote` and `pages` were not written again within 15 s, but a restart of all nodes made them anew. The hung helper is find 6. |

## Leads with no time

- The changelog says that a plan which drops an installed order needs `--replaces`. One was made, signed and installed with only `--accept-loss`.
- `node fill` exits 3 if the only hole is an accepted loss.
- If position 0 is in an accepted loss, `status` says to keep the data of an empty joiner, since that has the genesis.
- Find 2 with whole segments in buckets, where the cost may be far larger.
- An interrupted move to another bucket, observers and gateways in a recovery, and a recovery that voids a change of members.
