# The leader passed a vote that halted the ledger beside a cut link

**Found by** an independent review of the guard on votes, by a model.

**How it showed.** Of three voters, the two followers could not reach each other. A vote dropped the leader's platform key, and the leader appended it. That leaves no majority until the link is mended.

**Cause.** The leader counted the voters that it reached itself, though its own links end with such a vote.

**Fix.** Followers always say which voters they do not reach; they had done so only in a change of nodes. A leader that a vote would shut out needs one voter that goes on, and reaches a majority of such voters.

**Test.** `TestTheLeaderIsNotShutOutWhileTheOthersCannotReachEachOther`, on real processes.

**Cost.** A name in each acknowledgement for each voter that is down. A follower of 0.2.0 names none.

**The other way round.** A safe vote is declined while the leader is cut off from a voter that is needed, since it cannot know what that one runs. That is "not now", and lifts when the link is mended or the lead moves. It was left so.
