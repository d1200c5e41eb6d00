# The console voted a member out on an old list of its bills

**Found by** an independent test of the fixes to the gateway and the console, by a model.

**How it showed.** The dialog said that the leaver held no bill. It then received two, and the vote was cast below the old words.

**Cause.** The [earlier fix](console-votes-on-old-consequences.md) compared only the number of sentences, so that a busy leaver could not hold off every vote. But there is one sentence for each leaver, whatever it holds.

**Fix.** The words are compared. If only they have changed, the dialog shows them with a box to vote even if they change again. Showing them anew only once would have cast the next press on old words without asking.

**Elsewhere.** Cautions were counted too, so one that named more nodes passed unseen. They are now compared in the same way, though no test changes one.

**Test.** "a removal is not voted on an old list of unfinished business…" in `web/console/test/truth.test.ts`. It was seen to fail on the old code.

**Cost.** A vote on a busy leaver takes a tick and another press.
