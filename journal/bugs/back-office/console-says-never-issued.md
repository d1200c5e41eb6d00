# The console said that nobody had issued a bill that exists

**Found by** an independent test of the console, by a model.

**How it showed.** "No member has issued…" stayed after the issue. It was also said of an id with a leading space, or a capital in its issuer.

**Cause.** The search ran once, outside the page's live part. It took any text that did not begin with a member's exact name for a number.

**Fix.** It repeats until it finds one document, is dimmed when it cannot ask, trims the text, and also tries the issuer in lower case. A record's key is still taken exactly.

**Test.** "a search finds a document once it is issued…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** A search that finds nothing makes one read for each member every 3 s, while its tab is in view.
