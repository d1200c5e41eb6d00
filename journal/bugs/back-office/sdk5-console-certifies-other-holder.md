# The console showed a former holder as certified

**Found by** an independent test of the console, by a model.

**How it showed.** A bill was transferred between the preview and the signature. The dialog said "held by bank1" and "verified" of an entry that certifies bank2.

**Cause.** `showSaved` repeated the preview's words, but the gateway reads the claim anew for the write.

**Fix.** The gateway's answer has the saved event's `description`, and the console shows that for every event. It warns if the certified version is not the preview's.

Holding the write to the preview's claim would refuse a true certification, which changes nothing and whose purpose is to be fresh.

**Elsewhere.** [An approval's keys](console-names-wrong-approver.md) had the same cause. A presentation's bills are held to the preview's versions.

**Test.** "a certification is shown as it was saved…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None.
