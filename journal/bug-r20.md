# Damage to the last frames of a majority's logs stops writes (open)

**Found by** the work on [damage](damage-and-disks.md), by a model.

**How it shows.** While all are down, a bit flips in a frame that no later certificate covers, on two voters of three. Both lose their stamps, and wait to be confirmed
by a majority that does not exist. The third may hold every entry.

**Why comparing every voter's log is not enough.** That serves [disks of unproven owner](whose-disk.md), where one disk at most is out of place. Here the damaged
nodes are a majority, so they alone may have signed what their last frames held. A client can then hold a receipt for a write that is in no log. The best log looks
the same whether or not that happened, and going on from it would be [the fork of a lost majority](bug-r19.md).

**What was tried, and undone.** In 291d935 each advance of the counter also kept the node's term, and the term and size of its log. A damaged node heard every voter, and then voted for a log that
reached that far. It needed no root, no new format and no transfer of entries. It passed on real processes, and in 12,000 seeds.

An independent test, by a model, then **forked the ledger with it**. That vote left before any stamp, so it was on the disk and not in the counter. If the node's true log or folder was put back before it had
caught up, as the manual advises, the counter trusted that disk at its old term. The node then helped to commit in a term below the one in which it had voted, and one position got two valid receipts.
The tester also found that a node which drops back past a change of voters waits for a retiree for ever.

**Our wrong guess.** We considered losing that vote only through a second damage, and called that negligible. We did not think of a *better* disk coming back. The simulator's check `stamped-first` forbade this
very vote, and we loosened it to let the fix through. The check was right, and is restored.

**What is left to try.** The counter must hold the term and the vote before the vote leaves, and a trusted start must heed them. The comparison must go by the proved directory. The simulator needs a story that
puts a newer disk back. [A disk of 0.1.0 that is in doubt](bug-r1.md) also votes before its stamp, and nobody has tried this on it.

**Test.** `TestWritesResumeAfterAMajoritysLastFramesAreDamaged`, in the simulator, is expected to fail.
