# The test of a leader's hung reads once met no read

**Found by.** A run of CI on a crowded machine.

**How it showed.** `TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy` failed once. The write was saved at once, the node kept the lead, and
it was ready.

**Cause.** Not shown. The write needed no read that hung, so the node probably had the row in its memory. 222 more runs on crowded cores did
not repeat it.

**Fix.** The test notes whether a read has hung. If none has, it sets the case up again on a new network, and fails if three networks meet
none. Its demands on a node whose read hangs are unchanged. It also keeps that node's log.

**Cost.** None.
