# Slow clocks delay writes at a change of leader

**Known from** the limits in docs/protocol.md, and measured by a model in the simulator.

**How it shows.** Of 3, 5 and 7 voters, any number had clocks an hour slow, with and without restarts, and any minority died. In 14 of 196 cases no write
committed for 5 to 6.2 s. In none did writes wait until the clocks were set.

**Likely cause,** from the length of the wait: slow voters refuse entries that a new leader has inherited until nothing has committed for 5 s.
That wait is what keeps a far-off date out of the ledger. No fix was tried.

**Test.** `TestABareMajorityWithMostlySlowClocksElectsInTime` is expected to fail.

**Fixed later:** see [slow clocks on most of the voters that were left](slow-clocks-delay-writes.md). The test is now a plain one.
