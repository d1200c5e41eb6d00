# A leader left a narrow line late on long links

**Found by.** A story in the simulator, written by a model that was testing [the trial](narrow-leader.md).

**How it showed.** With 160 ms of round trip, no other voter led after 2 s.

**Cause.** Only the leader could begin a trial, and its request waited in the full path.

**Fix.** Followers time their leader and tell each other (`consensus/late.go`). Once a quorum hears it 250 ms late, one of them makes the trial unasked. The story now has a new leader after 1.7 s.

**Wrong guesses and failed attempts.** The leader's own first request then came after the path had widened, and decided. A follower now passes over one that comes that late.
The ousted leader's entries kept coming and voided the first vote, so they are put aside for 1 s.

**Test.** `TestLeaderLeavesANarrowLineInTimeOnLongLinks`, `TestFollowersReplaceALeaderWhoseWordsComeLate`. It was run on real nodes with delays, but not with a narrow line at the leader alone.

**Cost.** One more heuristic, though the trial still decides. A ping and a heartbeat each have one more trait. Where all pipes are narrow, a trial may come sooner and be larger.
