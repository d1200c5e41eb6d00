# A full pack waited on a quiet ledger

**Found by** [a model that used the programs as an operator would](../../checks/keepers-sequels-and-cursors-tested.md), as `ops-full-pack-waits-on-quiet-ledger`.

**How it showed.** A ledger passed a pack's end by a few hundred entries and went quiet. A minute later the bucket had no pack, though the manual says that a node uploads one once it is full.

**Cause.** Packing began only after a 32nd of a log file had been written. The timer for quiet ledgers only published what had been begun.

**Fix.** An inspection also begins to pack if the synced, committed entries pass the end of a segment. That adds one short pack and one base for each 262,144 entries at most.

**Rejected.** To pack whatever a quiet ledger has. A trickle of writes would make a file every few seconds, and no bucket takes short packs.

**Test.** `TestAQuietLedgerPacksASegmentOnceItIsWhole` failed before.
