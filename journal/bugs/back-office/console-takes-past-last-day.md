# The console gave no warning of a last day that is past

**Found by** an independent test of the console, by a model.

**How it showed.** An amendment with a mistyped year was previewed like any other.

**Cause.** The rules allow such a day, since it is a way to end a credit, and the preview only listed it.

**Fix.** The preview of any event that sets an expiry warns if the browser's clock is past it. That covers an issue too.

**Test.** "an amendment warns of a last day that is past…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. On the old code it fails at an earlier assertion.

**Cost.** None.
