# Writes stop for good once a majority's disks are lost or restored (partly fixed)

**Known from** the design, and listed in the limits of 0.2.0.

**How it shows.** Two of three voters come back with empty disks, or with earlier copies. The third holds everything, and still nothing commits.

**Why no fix exists.** Take two pasts. In one, n3 holds every saved write. In the other, n1 and n2 saved one more write while n3 was cut off, and a client
holds its receipt. Once n1 and n2 have lost it, all disks are alike in both, so the nodes must act alike. If they go on, they give that write's position
to another in the second past, and two valid receipts contradict each other. Stopping is the only act that is right in both.

**What it would take.** A new feature: the members decide, outside the stopped ledger, which history goes on, and accept that receipts past it are void.
Every verifier would have to learn that kind of link in a lineage. It was not built.

**Test.** `TestWritesResumeAfterAMajorityHasLostItsDisks`, in the simulator, is expected to fail for both kinds of disk.

**Partly fixed in 0.4.0.** A majority that still has its counters resumes once its operators [vouch](../../decisions/labels.md) for them, if some voter has all that those have signed.
The test above is now a plain one. A majority that has lost its counters too needs a [recovery order](../../decisions/recovery-orders.md).
