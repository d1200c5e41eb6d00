# A deadline came open when the voters fell back from a time that no clock entry had

**Found by** a model that traced [three failing seeds](../../checks/fault-tests-of-0.6.0.md#the-three-seeds), and told their story to release 0.5.0.

**How it showed.** One of three voters is 5 hours slow at the founding. Another dies after its clock has been heard, and before it has signed a reading. Then the third falls back. A slow signer could use a deadline that had passed, against two right members. Release 0.5.0 was right.

**Cause.** Members disputed deadlines only once the voters had fallen behind the log's dates, and those had never been right. Release 0.5.0 dated by clocks that it had only heard.

**Fix.** Each node remembers the latest `low` that it has known, and two members may dispute once the voters fall behind that. Fewer than half of the voters cannot raise it, so two members still cannot stop a sound network.

**Rejected.** To count the log's highest `high`. In a bare majority one voter of three sets that, or two of twelve. Their owners could sign a reading centuries ahead, and then dispute every deadline for good.

**What is left.** The time is in memory. A leader that has restarted since, or that never heard half of the voters' right clocks, still gives the wrong verdict. After such a restart 0.5.0 is right, so a fix exists, and that is the bug `restart-in-a-fall-back`. The other case is part of the limit `signer-and-voters-wrong-together`.

**Tests.** `TestVotersFallBackFromATimeThatNoClockEntryHas`, and for the rest `TestOneVoterOfABareMajorityIsSlowAfterAnOutageAndTheOtherFallsBack`.
