# The console saved a presentation twice from two tabs

**Found by** an independent test of the console, by a model.

**How it showed.** Both tabs had its preview open. The first one's reply was lost, so the clerk signed in the second.

**Cause.** Each form draws its own reference, and the console looked for an unfinished write only when the step was pressed.

**Fix.** It looks again when it stores the write, under a lock that all tabs share, and turns to the earlier write if there is one. That alone fails once the first write is settled and forgotten. So a tab also tells the others when it sends, and a dialog that was open by then sends nothing.

**Test.** "a presentation whose preview is open in several tabs is saved once" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** Two different drawings on one credit cannot be prepared side by side. Another browser, or another token, still knows nothing of the first write.
