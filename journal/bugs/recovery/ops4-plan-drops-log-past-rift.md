# One flipped bit in a survivor's log made a recovery void every later write

This page is also the account of the whole kind: a recovery took what it could not read for what was not there.

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** Three of four voters were destroyed. One bit of the survivor's log was wrong, in a write that a pooled export held too. The base ended with
the export, ten saved writes became void, and both planner and signer were told "The base holds everything that it was compared with".

**Cause.** The pool opened a disk as a node does. A node cuts a damaged log back and gets the rest from its peers, and a recovery has no peers.
More widely, a source had no way to say that it had been read only in part. Each reader either ended the plan or dropped its error, and the plan then
compared the base with what had been read, which is what the base was made of.

## The fix

- **Each source has an account** (`pool.Source`): read whole, in part or not at all, and why. All reads of entries go through `Run.Extend`, which notes a failure.
- **A doubt is not a loss.** If a source's end is unknown, or it has writes or a state that the base could not reach, each signer must name it with `--give-up`.
  `--accept-loss` does not cover that, since an active member gives that flag in nearly every recovery.
- **The plan uses more.** It reads every run of sound frames as a log of its own (`ledger.ReadRemains`), every state of a data folder, and snapshots.
  It takes committed entries and tails in turn, so one disk's uncommitted tail can bridge another's damage. An entry that is not valid no longer ends the plan:
  the replay goes back to its last checkpoint and tries the other copies. If none serves, the base ends there.
- **Roots are compared.** What a disk has committed counts as a receipt does, so a fork shows. Below the start of a base, a checkpoint used to pass unseen.
  It is now compared through the earlier history that the base carries, or listed as not compared.
- **Nobody signs without the base.**

## Options that were dropped

| option | why not |
|---|---|
| Call `Ledger.Patch` with the other sources' entries | It needs a sound end of the log and a certificate past the damage. Runs of frames need neither. |
| Refuse any pool with a damaged source | The planner would leave that source out, and with it the only copy of the last writes. |
| Let `--accept-loss` cover a base that ends at a hole | A bucket that fails in the middle of a replay would then cost all later packs. Only a damaged last write, which nobody has, is a plain loss. |
| Doubt a log for any broken block | Damage in the middle that another source makes up for would then need a flag, and members would learn to give it without thought. |

## Where else I looked

At every dropped error and every test for existence in `recovery` and `pool`. These had the same mistake, and are fixed:

- `bucket.Folder.List` and the copy of a disk passed over a file that could not be examined, such as a link to a volume that is away.
- The committed entries after the last root entry of a bucket's packs became void under "holds everything". That was 3,964 entries in one control.
- A failure of the planner's own scratch disk, while it tried a tail, passed for the end of that tail.
- `recover --dir` overruled every objection. It now needs `--give-up` too.
- [A log that has lost its end](log-without-its-end-passes.md), and [frames that a node erased](salvage-erases-sound-frames.md).

**Tests.** `TestAPlanKeepsEverySavedWriteOrSaysThatItMayNot` plans from 150 seeded mixes of disks, exports and packs, which are sound, stale, forked or damaged
in one of 15 ways. Each source is kept or named, and the base reaches as far as the readable entries do. On ca586779, 98 seeds fail, with 29 sources lost in silence.
With the fix, 1,500 seeds passed in one longer run. `TestTwoDamagedLogsMakeUpForEachOther` fails on the old code too.

**Cost.** A frame that a power cut has torn cannot be told from a damaged one. A copy of such a disk needs `--give-up`, though nothing is lost. On the node's own
machine the platform counter settles it.

**Left.** The plan [does not join the rows of several damaged states](what-a-plan-still-cannot-do.md), and says so. Damaged indexes and anchors have [a fix of their own](ops5-plan-drops-pack-with-bad-index.md).
The accounts are the planner's word, and the fingerprint does not cover them.
