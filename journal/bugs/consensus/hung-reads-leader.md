# A leader whose reads hung kept the lead

**Found by.** An independent test of stalls on real processes, by a model.

**How it showed.** The leader's disk stopped answering while writes changed old rows. Nothing was saved for as long as it hung, `status`
exited 0, and `/readyz` said `ok` on every node.

**Cause.** Every worker waited for rows, so nothing was appended, while the ordered goroutine went on with heartbeats. The leader noticed a
slow disk only if the others committed without it. Nothing watched the reads, nor those of the archive for a follower that lags.

**Fix.** The leader judges itself by results at each heartbeat (`consensus/results.go`). The server tells the core which batch has been in a
worker's hands longest, and the core counts its own unanswered fetches. After 1 s the lead goes to any voter with sound storage, or the
leader resigns. The followers need no rule of their own: the goroutine that judges is the one that sends heartbeats, so if it hangs they
hear silence. A node whose storage hangs sends its clients away and reports `disk-stalled`, and a stalled leader's heartbeats make its
followers report `commit-stalled`.

**Wrong guesses and failed attempts.** A hung archive first had the same rule as hung rows, which asks for a quorum without the leader. But
the follower that waits for the archive is unconfirmed, so of three voters there was none. That leader still votes, so it needs only an
heir.

**Test.** `TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy` on real nodes, and the stories in `lab/sim/results_test.go`, for which the
simulator learned reads that hang. The find's script: nothing was saved for 1.1 s.

**Cost.** A batch that takes a sound leader over 1 s to prepare, while nothing else commits or the followers are idle, costs an election.
Once two voters have lost the lead so within 10 s, the next keeps it until that time is over, unless their disks still hang.
