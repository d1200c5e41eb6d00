# An MT707 lost a term whose field did not begin its line

**Found by.** A model that [used the trade rules as banks would](../../checks/trade-and-screens-of-0.6.0.md), before their release.

**How it showed.** Quotes from a spreadsheet, two joined lines or a zero-width space hid field 33B, so a halving left the cap at 105%. Bare fields that were cut inside an amount gave the shorter amount. "5 PCT MORE/LESS" was not seen as a tolerance.

**Cause.** Such a line passed for more of the field before it, and every term of an MT707 is optional. An MT700 lost its tolerance in the same way. An amount needed no decimal comma.

**Fix.** Invisible characters are dropped. A message is refused if it lacks a term whose tag stands elsewhere in it, unless after the word "field". An amount needs its decimal mark, and the file must not stop in it. More wordings count as a tolerance.

**Test.** `TestADamagedLineLosesNoTerm`, `TestACutAmountIsNotRead` and `TestAToleranceInWordsIsNoticed`.

**Cost.** Bare fields that end in an amount need a last line end. A cut between two bare fields still cannot be seen.
