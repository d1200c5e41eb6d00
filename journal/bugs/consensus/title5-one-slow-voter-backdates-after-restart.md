# One slow voter in a bare majority backdated writes after a power cut

**Found by** an independent test of [the fix that keeps the ledger's pace](core4-lapsed-offer-taken.md), by a model.

**How it showed.** Three voters of four came back after 40 s, one of them two minutes slow. An offer for 15 s was taken after 44 s.

**Cause.** A bare majority dates by its slowest clock, or by the ledger's pace. After a start that pace begins at the last entry.

**Fix.** The middle of the known clocks also counts as far as half of an even set bears it out. We first let the members' clocks bear it out too, and [took that back](last5-one-members-fast-clock-leaps-time.md).

**What is left.** In an odd set, one slow clock of a bare majority looks the same as a minority of fast ones. Time then lags, since a leap could not be undone (`slow-voter-backdates-odd-set`).

**Test.** `TestOneSlowClockInABareMajorityBackdatesNothingAfterAPowerCut`. Its first case failed before the fix.

**Cost.** While a voter is down, half of an even set can move ledger time ahead, as far as the members' clocks allow.
