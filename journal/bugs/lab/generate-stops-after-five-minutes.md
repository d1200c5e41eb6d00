# `generate` failed five minutes after the network's last clock entry

**Found by** the first try at [a billion entries](../../measurements/a-billion-entries.md), which ended at 78 million.

**How it showed.** `it is dated …, and the voters' clocks in the log allow only …`. The work so far was thrown away.

**Cause.** From version 6 of the rules, an entry may be dated at most five minutes past the last clock entry, and `generate` wrote none. Its tests all ended within seconds of founding their networks.

**Fix.** It signs a clock entry for all voters every four minutes, as a leader would, and at once if the last one is older.

**Test.** `TestNodesThatAreGeneratedApartHoldOneLedger` now dates its entries an hour ahead.
