# A step was answered with the receipt of an earlier one

**Found by** an independent test of the console, by a model.

**How it showed.** A clerk reloaded the page on a saved retraction. Her retraction of the next offer got the old green receipt, and that offer was taken.

**Cause.** A stored write was forgotten only when its dialog closed, and was taken for the pressed step by its path and id alone.

**Fix.** A step is the same only with the same version, and in the same name. A write is forgotten as soon as its final answer is shown or, if its receipt has a salt, is downloaded or closed. A note or a presentation names no version, so an earlier one still comes first. The dialog then says that it is the earlier write, and that nothing new was sent.

Forgetting sooner is not enough alone: a lost reply gives the same wrong answer, and the test has that case too.

**Test.** "a step is not answered with the receipt of the same step at an earlier version" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None.
