# The console took a vote on consequences that no longer held

**Found by** an independent test of the console, by a model.

**How it showed.** Another proposal passed while the dialog was open, and the vote was cast on the old words.

**Cause.** The dialog was drawn once, from the page behind it.

**Fix.** Just before it sends, it reads the proposal again. If its effects, consequences, protection or obstacle differ, or the number of its cautions, it casts nothing and shows the new ones. The words of the nodes' reports are not compared, since they may change with every write, and nobody could vote under load.

A dialog that redraws itself could change under a finger that is about to press. A ballot names only its proposal, so another can still pass in the round trip after that read, as it can after the vote.

**Test.** "a vote is not cast on consequences that have changed…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** One read before each vote.
