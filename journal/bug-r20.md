# Damage to the last frames of a majority's logs stops writes (open)

**Found by** the work on [damage](damage-and-disks.md), by a model.

**How it shows.** While all are down, a bit flips in a frame that no later certificate covers, on two voters of three. Both lose their stamps, and wait to be confirmed
by a majority that does not exist. The third may hold every entry.

**Why comparing every voter's log is not enough.** That serves [disks of unproven owner](whose-disk.md), where one disk at most is out of place. Here the damaged
nodes are a majority, so they alone may have signed what their last frames held. A client can then hold a receipt for a write that is in no log. The best log looks
the same whether or not that happened, and going on from it would be [the fork of a lost majority](bug-r19.md).

**What the fix would be.** A node must know what it has lost. The platform counter holds only a start and a count of syncs. If it also held the term, the vote, and the size and
root of the log at each sync, a damaged node could fetch entries from any peer until it had that root again, and then take its stamp back. That ends the stop
whenever some voter holds the entries. If none does, the write may be lost, and the stop is right.

It needs a new format of the counter, which must still let a node go back to 0.2.0, and the transfer of uncommitted entries with no leader. **It was not tried.**

**Test.** `TestWritesResumeAfterAMajoritysLastFramesAreDamaged`, in the simulator, is expected to fail.
