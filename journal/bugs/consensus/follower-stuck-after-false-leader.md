# A follower stayed behind after a false leader

**Found by.** Seed 7075770 of the simulator with a faulty voter.

**How it showed.** n1 put its own entries back after a liar's invalid log. It then refused entry 31 of the next true leader as belonging to no request, for the rest of that term.

**Cause.** The liar had given another voter, n11, a log of 31 entries that ended in the same term as the true one. So n11's vote said that it shared 31 entries with the candidate, and
the leader began n11's stream at position 31, which was the middle of a request in its own log. n1 shared that stream. Its log did match the leader's up to there, so it acknowledged 31 entries
before it refused the rest. The leader resends from what a follower has acknowledged, so it sent the same half request for ever.

**Fix.** A follower acknowledges no point within a unit of its log, so the leader steps back to the end of one. And an append that begins within a request goes only to the follower
that asked for it. A liar could otherwise make its neighbours refuse an honest leader. The first change alone passes both tests; the second is only reasoned.

**Wrong guess.** We first blamed the putting back of n1's entries, which comes just before in the story. That had left n1's log as it was.

**Test.** `TestAnAppendThatBeginsWithinAUnitStrandsNoFollower`, and the seed in `TestEveryFollowerCatchesUpOnceAFalseLeaderHasGone`. Both fail without the fix.
