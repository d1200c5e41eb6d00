# A verifier without the recovery order accepts a void receipt (a limit)

**Found by** the design of recovery, and again by an independent test of dossiers, by a model.

**How it shows.** A receipt whose entry a recovery has dropped still verifies from the genesis alone.

**Why no fix is possible.** The receipt and the genesis are the same bytes as on the day before the recovery, when the receipt was valid. A verifier with no other input must give the same verdict, and it must work offline. [A second reader](../../checks/console-fixes-and-checks-tested.md) has checked that argument.

**What limits it.** Whoever asks a node learns of the order. Good title needs a fresh certification, so a void receipt alone gives none.

**Test.** It is an expected failure in `receipt/order_test.go`.

[A second reader](../../checks/limits-of-liars.md) has tried to refute the argument, and says what the defaults do.
