# An emptied second page said that nothing is waiting

**Found by** an independent test of the console, by a model.

**How it showed.** The last item of the second page was dealt with, and the page said "Nothing is waiting" beside a full first page.

**Cause.** The words for an empty list were used for an empty page.

**Fix.** One function words an empty page, and says that there are none only of a list's only page. The lists of documents, approvals, open proposals and drawings use it. The drawings and the issued bills used to vanish with their link to the first page.

**Test.** "an empty later page does not say that the whole list is empty" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None.
