# The console offered Approve for an approved instruction

**Found by** an independent test of the console, by a model.

**How it showed.** The button stayed, and pressing it gave a conflict about a version that nobody had chosen.

**Cause.** The SDK takes a second approval for a repeat, to fetch the first receipt. `/v1/steps` called every preview that succeeds allowed, also that of a repeat.

**Fix.** A step whose preview is a duplicate is not allowed, whatever its event.

**Test.** The end of "of two checkers only one is told that her key approved…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. On the old code it fails at an earlier assertion.

**Cost.** None.
