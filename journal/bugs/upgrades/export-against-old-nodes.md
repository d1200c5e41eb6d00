# `export` said "refused" against nodes of 0.1.0

Seen once by an independent tester, a model, and repeated on three nodes of that release: exit 1, with "the old size must be from 1 to the
new size". The client asks for a checkpoint as a proof from size 0, which 0.1.0 calls invalid, and it passed that on as a verdict.

The call is valid whatever the user gave, so `Checkpoint` now answers "not now", and says that the node's release is too old. The command
exits 3. `TestANodeTooOldForACheckpointGivesNoVerdict` failed before. The new `export` still cannot copy from nodes of 0.1.0; that release's own can.

`anchor` had the same cause. `feed` exited 1 too, on a call of a kind that 0.1.0 does not know. Any such answer is now "not now":
see `TestANodeTooOldForACallGivesNoVerdict`, which failed before.
