# Keepers, losses and recoveries in 0.6.0

A model that did not write the code followed the manual with the unchanged programs, on four real nodes and SeaweedFS. Each story ran once, on four busy cores.
The ledgers had up to 570,000 entries, and the load was `bench` at 100 to 1,000 writes a second.

## What held

No saved write was lost unannounced, `bench` saw no wrong or unknown answer, and no node panicked. The worst wait was 0.7 s. Each final export passed its audit, as far as an accepted loss allows.

| story | what was seen |
|---|---|
| Both buckets are deleted, and one of two keepers is wiped. | The keeper became whole, and the new buckets were filled. |
| A vote replaces a keeper with a node that drops packs. | The guard objected. After `--anyway` the packs came back, and the retired node was safe only once half were keepers. |
| Both keepers have one bundle damaged. Later a vote adds two nodes that drop, while the bucket is emptied. | Both mended. The history then outlived the bucket and both keepers. |
| Both keepers set `keep_bytes`, one is wiped, and a third node is killed. They go back, four times over. | Each time, every pack came back to at least three disks. |
| Two recoveries in a row, from disks and buckets, the second after a kill under load. | A void payment was made again. A cursor within the base went on and equalled a new feed, and one past it was refused. |
| A recovery leaves a void pack in a shared bucket. A second pools that bucket, and a third replaces the second. | Audits and plans passed over the void pack. Each receipt was valid or void as it should be, and a feed was told what to undo. |
| A loss is accepted, and the ledger is recovered from one bucket, and then from a disk. | Both worked. The bucket's snapshot was older than the vote, so the members had to vote again. |
| A ledger of 0.5.0 is upgraded, and recovered from before its vote for version 6. | A running gateway went on, and the vote passed again. |

A bucket's snapshot from `snapshot_days` is of no use to a recovery until the bucket has the pack in which it ends. The plan says so, and a bucket that is pooled alone then needs `--give-up`.

## What did not

**`recovery-carries-time-ahead`**, [since fixed](../bugs/recovery/recovery-carries-time-ahead.md). Three voters in a test's process started 20 hours fast, saved one write, and were set right. The hold worked, and an offer stayed open. A later recovery, with every clock right, was dated 20 hours ahead, and the offer lapsed.
An order's time both tells the two histories apart and sets ledger time, and `propose time` stops at it. A fix must part those two uses. The planner's clock also sets that time, and signers let it be 10 minutes fast; that was read and not run.

**`plan-takes-no-entry-from-receipt`.** An export had one damaged write, whose receipt was pooled too. The base ended before it, and lacked ten saved writes. A disk loses 32 entries at a time, so receipts would seldom be enough there. It is [fixed](../bugs/recovery/plan-takes-no-entry-from-receipt.md).

## Are these beyond a fix?

| case | verdict |
|---|---|
| `row-in-no-copy-past-a-loss` | Yes, if no pooled receipt has the lost entries either. Only a digest of the row is left, and a ledger that went on without it could issue a live bill again. |
| `fork-past-last-root` | No, so it is a bug. To refuse a cursor that no proved root covers costs its reader only time. And members who choose a side know of the fork, so the order could name it. [It now does.](../bugs/recovery/reader-of-dropped-fork-misled.md) |
| A damaged last write needs only `--accept-loss`. | No. Another copy saves it, so it [now needs `--give-up`](../bugs/recovery/damaged-last-write-passes-for-loss.md). |
| So do the writes after a bucket's last root entry. | The flag is right, but the loss is a bug (`plan-drops-writes-past-last-root`). Each whole request there is signed and can be replayed, so a base could end with it. One plan for a generated ledger left out 3,418 entries so. It is [since fixed](../bugs/recovery/plan-drops-writes-past-last-root.md). |

## The replaced test

A model that wrote neither that fix nor its test compared `TestADamagedLastWriteMustBeGivenUpByName` with the test that it replaces, and confirms it.
The history, the damage, the base's size, the installation and the one listed loss are checked as before. One condition is reversed, so that the plan must now demand `--give-up`.
That asks more of the plan, and the old condition was wrong: the new second half shows that another copy saves the write, and that the demand then ends. It fails with the fix taken out.

## Not tried

Twelve voters, high load, full disks, a real fork, an HSM, credits other than those of `bench`, and packs that 0.5.0 had dropped.
