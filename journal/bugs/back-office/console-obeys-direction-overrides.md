# A proposer's note could turn its own text round

**Found by** an independent test of the console, by a model.

**How it showed.** A note with U+202E was shown backward from there, so that "21n" read as "n12".

**Cause.** Text became a text node unchanged. The style `unicode-bidi: isolate` guards only what lies around the note.

**Fix.** The one function that makes text nodes spells out every direction control, so records and messages are covered too.

**Test.** "a proposer's note cannot change the order in which it is read" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** An honest direction mark in Arabic or Hebrew text is spelled out too.
