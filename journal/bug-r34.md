# A lying majority can make a follower commit a write that its member never signed (open)

**Known from** the work on [nodes that catch up](recovering-nodes.md), by a model.

**How it shows.** Entries that arrive with a majority's certificate for those very entries are applied with no check of the members' signatures.

**What the fix would be.** Check them all the same. That is a small change, and **it was not tried**, since it would protect no client. The majority's receipt for the forged write verifies whatever
this follower does, and the same majority can hand it a false snapshot, which has no signatures to check. The follower could only stop. And checking was a large part of the cost of
catching up, so every laggard that a majority needs would hold writes up for longer, with no liar anywhere.

Keeping such a write from being saved at all needs [a defence against lying nodes](bug-r32.md), and none holds against a majority.

**What holds.** With an honest majority, some honest signer of each certificate has checked every write under it. `audit` checks every signature.

**Test.** `TestAMajorityCannotMakeAFollowerTakeAnUnsignedWrite`, in `internal/node/replica`, is expected to fail.
