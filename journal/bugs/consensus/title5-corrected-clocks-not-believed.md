# Clocks that had been four minutes slow were not believed for an hour after they were set

**Found by** an independent test of [the fix for small steps](rec5-small-steps-carry-time-off.md), by a model. That fix caused it, so no release had it.

**How it showed.** All voters started four minutes slow, and were set right 40 s later. Ledger time stood still, and an offer for 45 s was taken after 70 s.

**Cause.** A step of over 30 s counted at once only if it ended within 30 s of the last entry's date. But that date stands still while the clocks are behind it.

**Fix.** A step of up to five minutes counts at once if the clock was behind the pace that the ledger had kept, or if the members' clocks agree with it.
So a step of up to five minutes that the members' clocks share moves ledger time, as it did in 0.4.0.

**Test.** `TestClocksThatWereMinutesSlowAreBelievedOnceTheyAreSet`. Both its cases failed before the fix.

**Cost.** None.
