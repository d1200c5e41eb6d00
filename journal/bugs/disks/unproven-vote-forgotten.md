# A disk in doubt voted, and the node's own disk then forgot that vote

**Found by** an independent test of [another fix](last-frames-of-a-majority-damaged.md), by a model, which forked the ledger with a vote of the same kind, and named this path as not tried. A story in the simulator then showed it.

**How it showed.** A node starts on a peer's disk of 0.1.0, compares logs, and helps to elect a leader before it has stamped anything. Its own disk is put back, and is trusted at its old term. It then wins the term in which it had voted: `one-leader: n1 and then n2 won term 3`. Release 0.2.0 has the same vote. On real processes an independent test forked the ledger in 3 runs of 3 before the fix, and in none of 4 after it.

**Cause.** The vote was on the disk alone. The counter had not moved, so it still vouched for a disk that knew nothing of the vote.

**Fix.** The counter keeps the term of such a vote before the vote leaves (`platform/vote.go`). Every start until the next stamp begins in that term, with its vote spent.

**Options that were turned down.** Advancing the counter at the vote would leave no disk trusted, so a crash before the node had caught up would halt a moved network for good. Putting every disk in doubt from then on would need all voters where a majority will do.

**Going back.** Release 0.2.0 reads no notes, so the record says meanwhile that no disk is current. That costs a halt if a majority goes back between its vote and its stamp. At first we left the counter of 0.1.0 as it was, on the ground that the old releases have this bug anyway. [That forked the ledger](../upgrades/vote-forgotten-on-going-back.md).

**Test.** `TestAVoteFromAnUnprovenDiskBindsTheDiskThatComesBack` failed as above without the fix. The simulator's `stamped-first` is stricter: the counter must know of each unstamped vote when it leaves, and no trusted start may be in an earlier term. `TestAVoteWithoutAStampIsKeptUntilTheNextAdvance` flips every byte of the file. That tester found that nothing failed if the start did not spend its vote; the story now has a rival in that term, and the check covers it. The planted bug is `noted-vote-ignored`.

**Cost.** One more write of the counter before such a vote. Nothing on the write path.
