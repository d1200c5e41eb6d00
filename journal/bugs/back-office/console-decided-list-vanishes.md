# The list of decided proposals vanished behind 20 open ones

**Found by** an independent test of the console, by a model.

**How it showed.** With 20 newer proposals open, the page showed none as decided.

**Cause.** It fetched a page of all proposals, and filtered that afterwards.

**Fix.** It asks for a page of each of the three decided states, and merges them down to the position to which all three are whole.

**Test.** "decided proposals are listed behind any number of open ones" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** Two more reads of the proposals at each refresh.
