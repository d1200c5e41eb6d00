# The test of a leader's hung reads once met no read

**Found by.** A run of CI on a crowded machine.

**How it showed.** `TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy` failed once. The write was saved at once, the node kept the lead, and
it was ready.

**Cause.** The node had [stopped before its last certificate was synced](../storage/clean-stop-leaves-last-certificate.md), so its next start replayed the row into memory. 222 more runs on crowded cores did
not repeat it. A build in which certificates wait 20 s for their sync failed at the first try.

**Fix.** A clean stop now syncs that certificate. The test had tried up to three networks, and later restarted the node twice. It now does neither, and a write that meets no read fails it.

**Cost.** None.
