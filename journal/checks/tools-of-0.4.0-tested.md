# The operator's tools, tested from outside

A model that wrote none of the code tested commit ca586779 (release 0.4.0). It ran the unchanged programs as separate processes on three cores, with at most 1.1 million entries and
a few thousand writes a second. It did not judge the bound of 2 s. Each name below is a script with a control. Each showed its result at least twice, and each control passed.

## New finds

1. **One wrong bit in a bucket's last copy of a pack has sound entries called lost** (`ops5-flipped-bit-in-bucket-costs-sound-entries`). A bit in the index cost 262,144 entries, and a bit
   in one bundle cost 131,072. The places were chosen to be bad ones. On a disk the same damage costs none and 32. The guard lets the members accept the loss. Copying the damaged object into an archive by hand brings the entries back.
2. **After a recovery from packs that came from an export, receipts of kept writes are called void** (`ops5-kept-receipts-called-void`). That was so for 132 of 200. Such packs have no
   certificates, and an order lists only 1,024 checkpoints.
3. **One wrong bit in the index of the newest pooled pack voids that pack** (`ops5-plan-drops-pack-with-bad-index`). About 2,000 saved writes were left out, and the plan said that the base holds everything. The kind is known, and the trigger is new.
4. **An export blanks the only copy of lost entries that its own killed run had fetched** (`ops5-export-overwrites-killed-runs-only-copy`).
5. **After a recovery inside a transition, peers refuse history that one node has got back from old packs** (`ops5-pack-of-overtaken-transition-not-shared`). A certificate in the pack names a set whose number the order has used again.
6. **`recover order` can make an order that no node takes, and then gives no other** (`ops5-order-that-no-node-takes`). It takes a member that has left, and a waiting change with several joiners.
7. **A recovery whose base has missed a handover to an even set needs no `--unprotected`** (`ops5-recovery-drops-voted-protection`).

## The leads that were to be tried

- **The same pack loses its end on every node (A2): shown.** A cut of 500 KB cost all 262,144 entries, of which 260,896 were whole (`ops5-cut-pack-costs-whole-segment`).
- **All buckets are under one account (A5): shown.** They counted as four copies, and one key deleted the old history (`ops5-one-account-holds-all-buckets`).
- **Every copy of an entry is damaged before a state covers it (A7): shown, and worse than admitted.** No node comes back, and no recovery can be planned from the disks (`ops5-unnoticed-loss-ends-ledger`).
- **A disk writes a state's files wrongly (A8): shown in part, once, with no script.** One node's new tables were spoiled as they appeared. It noticed 8 s after the first, set its state aside and rebuilt it. It then found all of 100
  sampled records. Flushes were not told apart from merges, and snapshots and migrations were not tried.
- **An export loses the file that bridges its gap (A9): shown.** The 32 entries beside the gap could not be proved, and their bytes stayed (`ops5-lost-gaps-file-costs-held-entries`).
- **Truthful vouching does not always bring the ledger back (G7): refuted as a bug, as far as these runs go.** With all nodes killed together and one disk left, 18 of 18 rounds resumed and lost no receipt. With the survivor killed
  0.3 s earlier, 4 of 4 did not. That disk lacked saved writes, which is the documented limit. The three original cases were not examined.

## What held

- **Recovery during a change of nodes.** In 11 runs all nodes were killed under load between a transition and its handover, with one to four voters being replaced. The members recovered from one or two old or new disks, and
  changed nodes again. Every recorded receipt's entry was in the export, whose root the tester worked out itself. Sampled receipts verified, and audits passed. A receipt, anchor and export that both sets had certified went on working in the auditor's commands.
- **Other recoveries.** These worked: from an export that was two changes of nodes old, onto spare nodes that had run; twice with no commit in between; and from an old copy of a disk with a newer export that has a gap.
  So did an accepted loss of the orders' own entries. The plan changed none of the four sources that were compared.
- **Interruptions.** `recover install` was killed at about 500 points, with both kinds of base. `recover sign` was killed at 25, and `export` at about 150, also while it added or filled a gap or passed an order. Each repeat succeeded.
- **Upgrades.** A ledger of 0.3.0 was recovered from an old disk, from one in mid-migration, and from its state. One with an accepted loss was upgraded with kills during the migration, given an old copy of a disk, and recovered.
- **Two tools at a time.** There were 52 rounds of two random steps under load, each followed by kills of nodes, of an export and of an audit. The steps were to give, move, empty or drop a bucket, wipe or restore a disk, put packs back,
  fill, vouch, replace a node, accept a loss, and recover. These used a small stand-in for S3. None of about 108,000 checked receipts was missing. Two more rounds were cut short by the tester's own mistake, which took a warning on `/readyz` for a failure. The last 2,500 receipts of one of them went unchecked.

## Seen once, and leads left

- `recover plan` cannot read a backup of a 0.3.0 archive, and says that it holds no pack.
- If the only disk that is left is that of a node which has just retired, vouching does not bring the ledger back, though that disk has every entry. The manual promises this only of a voter.
- Packs that a migration writes around an accepted loss lack the hole's hash. After a recovery they did not bring back the 131,040 entries before it, until the old files were copied too.
- Not tried: full disks during these tools, power cuts that drop unsynced writes, recovery of ledgers of 0.1.0 and 0.2.0, a snapshot that a bucket stores wrongly, a void joiner's object under `nodes/`,
  an audit with `--since` whose only snapshots are void, gateways during a recovery in a transition, and anything at peak load or between regions.
