# The monitor checked no node that was slow to reach

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** Over a long link every node was "not checked", whatever `--timeout` said.

**Cause.** A regression. Each round now connects anew, and still had 3 s at most for a node.

**Fix.** A node that has taken the connection gets the whole `--timeout`. One that has not gets 3 s.

**Test.** `TestTheMonitorWaitsForANodeThatIsSlowToAnswer`.

**Cost.** A paused node makes each round last `--timeout`.

**Options and wrong turns.** Giving every node the whole timeout was tried first. Beside nodes that were down, a round then took over 25 s,
and the script of `audit-monitor-misses-fork-of-retired-set` failed.
