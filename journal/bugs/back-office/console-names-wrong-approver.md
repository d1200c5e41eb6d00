# Each of two checkers was told that her own key had approved

**Found by** an independent test of the console, by a model.

**How it showed.** Both pressed "Sign and send", and each dialog named her own key. One entry was saved.

**Cause.** The console repeated the preview's words, as it did [for a certification](sdk5-console-certifies-other-holder.md). The preview of a write that is saved already named the asker's key too.

**Fix.** Both now describe the saved entry, and the console says "Your key did not approve it" to the one who came second.

**Test.** "of two checkers only one is told that her key approved…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None.
