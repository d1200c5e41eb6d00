# The test of a leader's hung reads once met no read

**Found by.** A run of CI on a crowded machine.

**How it showed.** `TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy` failed once. The write was saved at once, the node kept the lead, and
it was ready.

**Cause.** Not shown. The write needed no read that hung, so the node probably had the row in its memory. 222 more runs on crowded cores did
not repeat it.

**Fix.** At first the test tried up to three networks. Its set-up has since gained a restart, because a node that stops before its last certificate is synced replays the row into memory.
The retries are gone, and a write that meets no read fails the test. It passed 12 runs of 12 on crowded cores. The supposed cause has not been forced.

**Cost.** None.
