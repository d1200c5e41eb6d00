# An independent test of the fixes to recovery

A model that wrote none of the code tested commit c62cc329, on the unchanged programs and three cores, for about 25 minutes. It found seven bugs.
Each showed in every one of at least three runs, and its control passed. Each was also run once on 0.4.0.

| find | what happens | in 0.4.0 |
|---|---|---|
| `rcv5-feed-advice-skips-saved-events` | A feed's handler fails before a recovery. The cursor that the feed then names skips saved events which nobody has handled. | no |
| `rcv5-better-plan-ignores-found-disk` | A plan with `--replaces` passes over the disk and receipts that it is made for. Signers are told that it holds everything. | no, the plan is refused |
| `rcv5-void-disk-with-other-voters-passes` | A void disk with a change of nodes becomes the base of a second recovery. With `--accept-loss`, the true writes become void and the void ones valid. | yes |
| `rcv5-plan-ignores-interrupted-export` | An interrupted export is "read whole", and about 2,800 saved writes in it are left out. | yes |
| `rcv5-replaced-orders-pack-spoils-bucket` | A pack from under a replaced order fails the bucket's audit, or a plan from it. | yes |
| `rcv5-half-filled-voter-called-installed` | After an interrupted refill, a repeated install calls the node a voter. Two such nodes of four stop all writes. | yes, since it never refills |
| `rcv5-signers-session-on-fork-passes` | A signer whose session lies on the short side of a fork gets no objection. | yes |

## What held

- **Load.** Four runs each had three recoveries in a row, with voters killed, paused and restarted in between. Two clients and two feeds ran throughout. A checker of my own compared 99,725 calls and 49,897 receipts with the final exports.
  No write was saved twice, no read was wrong or stale, and no session went back. All 288 calls that waited through a recovery succeeded. Receipts became void only where the lone survivor had been made stale on purpose.
  `verify` judged all sampled receipts rightly, among them all near each base. The feeds, whose handlers never failed, ended equal to the ledger.
  The load was a few hundred writes a second. Damage to base files and to one pack was made up for. The bits flipped in logs seem to have hit only frames that were no longer needed.
- **Damaged sources.** Each of 22 files of a disk and an export was damaged in seven ways. None of the 154 attempts lost entries in silence. A pack that could not be read at all ended the plan with an error.
- **Dropped frames.** A real node gave up its log, and all nodes were killed just afterwards. With an export that bridged the damage, the plan reached as far as from the undamaged disk. Without one it was in doubt.
  The file outlived lone restarts and a word for the counter. A word for the disk was refused.
- **Marks.** A ledger of 0.4.0 was recovered from an export with 2,200 checkpoints and no anchor. All 147 sampled kept receipts were valid and all 20 lost ones void, also after a second recovery. The audit passed, and a wiped voter caught up.
- **Keys.** Void rotations were made again rightly: with `--replace`, after the number had gone to another profile, after the old key had been revoked, and after a kept rotation.
- **A node's start.** A node that had lost its state, and the bundle with the order's entry, mended itself.
- **A replaced order.** Receipts of all three histories got the right verdict. After one plain recovery, the audit of a SeaweedFS bucket passed over its void pack.

## The tests that the fixes changed

None is less strict in a way that matters. The tests of the packages `recovery`, `installed` and `receipt` pass. I read the others, and did not run them.

- `TestAStaleBaseIsExposed` and `TestARivalOrderIsNeitherSignedNorInstalled` now give the base, and assert the same.
- `TestASignerFindsThatTheBaseLiesOnAFork` is stricter, since it also demands a refusal without the base.
- `TestALateSignatureMakesNoSecondOrder` asserts the same without a shared folder, which is stricter.
- `TestAFingerprintNamesOneEntry` was an expected failure, and now tries every subset of the members.
- `TestAMajorityIsDestroyedDuringATransition` is stricter. It used to skip a kill that missed. It now tries up to eight times, judges each try, and never repeats one that failed.
- The disaster tests' `judge` expects as many recoveries as the order has, in place of exactly one. That is the same for the old tests, though the count now comes from the code under test.
- `FuzzPlan` asserts the same. It now reviews with the patched base, so an input that spoils the base no longer reaches the comparison of losses.
- The helpers of the client's, the receipts' and the bucket keeper's tests give the old tests the same cases.
- The drill names every member as a signer, so it never tries the default choice of the fewest.

## Leads left

- By the code, a void snapshot in a bucket puts that bucket in doubt at the next recovery, if it lies past the base.
- A void export is refused whole, though it may be the only copy of old history. After an order with a mark, a void disk counted for only its first entry.
- By the code, a void pack that ends within a base's uncertified tail is not passed over.
- By the code, a cursor past its profile's checkpoint is never checked for a fork.
- After a void rotation, a write and `status` say that the key is unknown, and name neither the recovery nor `member key rotate`.
- I did not try cut links, the peak rate through a recovery, gateways, bills that wait through a recovery, the verifier page, or `status` beside an old node that still runs.
