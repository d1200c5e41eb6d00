# A flag that was given twice kept its last value

**Found by.** A model that used the commands as a clerk would.

**How it showed.** `bill transfer --to bank3 --to bank5` gave the bill to bank5. A presentation with two `--file` committed to the second alone.

**Cause.** pflag lets a later value replace an earlier one. So did its map behind `--minimum bank=2 --minimum bank=3`.

**Fix.** `readFlagsPlainly` wraps every flag that is no list, in every command, so a new flag cannot be forgotten. A switch may be repeated,
since a wrapper script that adds `--json` changes nothing by it. `--minimum` is now a list, and refuses a class twice.
The gateway refused a repeated parameter or JSON key already, and takes no forms. But it read only the first of two headers, such as
`Tidewater-Position` or `Authorization`. It now refuses two that differ.

**Test.** `TestNoFlagOfAnyCommandKeepsTheLastOfTwoValues`, `TestWhichRepeatsOfAFlagAreWrongCalls` and `TestNothingThatTakesOneValueIsTakenTwice`.

**Cost.** A script that overrides a flag by adding it again must change.
