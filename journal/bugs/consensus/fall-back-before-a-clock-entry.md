# A deadline came open when the voters fell back from a time that no clock entry had

**Found by** a model that traced [three failing seeds](../../checks/fault-tests-of-0.6.0.md#the-three-seeds), and told their story to release 0.5.0.

**How it showed.** One of three voters is 5 hours slow at the founding. Another dies after its clock has been heard, and before it has signed a reading. Then the third falls back. A slow signer could use a deadline that had passed, against two right members. Release 0.5.0 was right.

**Cause.** Members disputed deadlines only once the voters had fallen behind the log's dates, and those had never been right. Release 0.5.0 dated by clocks that it had only heard.

**Fix.** Each node remembers the latest `low` that it has known, and two members may dispute once the voters fall behind that. Fewer than half of the voters cannot raise it, so two members still cannot stop a sound network.

**Rejected.** To count the log's highest `high`. In a bare majority one voter of three sets that, or two of twelve. Their owners could sign a reading centuries ahead, and then dispute every deadline for good.

**A restart** lost that time at first, where 0.5.0 was right. So a node now syncs it beside its term and vote, once it is over 5 minutes past the log's dates, and again for each 30 s that it rises there. That happens only under version 6, after an outage or with wrong clocks.
We did not put it in the clock entry: the readings that it stands for are unsigned, so a dishonest leader could claim any time.

**What is left.** A leader that never heard half of the voters' right clocks, or has lost its disk since, still gives the wrong verdict. That is part of the limit `signer-and-voters-wrong-together`.

**Tests.** `TestVotersFallBackFromATimeThatNoClockEntryHas`, `TestVotersRestartAsTheyFallBackFromATimeThatNoClockEntryHas`, and for the rest `TestOneVoterOfABareMajorityIsSlowAfterAnOutageAndTheOtherFallsBack`.
