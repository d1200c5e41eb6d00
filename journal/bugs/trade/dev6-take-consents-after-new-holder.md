# A take without a version still consented to a new holder's offer

**Found by.** An independent test of [the earlier fix](default-consents-to-replaced-terms.md), by a model.

**How it showed.** A seller retracted a plain offer, and gave the bill to its bank, which offered it against payment. The buyer's `bill take` was saved.

**Cause.** The client read back only to the last change of holder. I had assumed that nobody could mean an earlier holder's offer.

**Fix.** That special case is gone.

**Test.** Bill D in `TestNoDefaultConsentsToTermsThatHaveReplacedOthers`. The find's script failed on the old code, and now holds with its control.

**Cost.** To take a bill that others have changed over 16 times needs `--version`.
