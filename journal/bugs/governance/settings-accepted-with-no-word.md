# Settings that could not work were accepted with no word

**Found by.** A model that set nodes up as an operator would.

**How it showed.** The address 127.0.0.256, metrics on the node's own port, a `dial` for no such node and the code version `v0.6.0` were all taken. `threads: 100000` crashed the start.

**Cause.** Each had the right form.

**Fix.** The programs refuse them by name, and the rules stay as they are. A `dial` only gets a warning at the start, since it may be for a node that is still to be admitted.

**Test.** `TestSettingsThatCannotWorkAreNamed`, and two lines among the wrong calls of `internal/lab/scenario/evidence_test.go`. The warning has no test.

**Cost.** `threads` is 1,024 at most.
