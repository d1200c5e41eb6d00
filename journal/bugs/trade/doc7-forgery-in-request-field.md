# A forgery inside a request's own field gets good title with no caveat

**Found by** an independent test of [the fix for wrapped forgeries](cli7-wrapped-forgery-gets-good-title.md), by a model.

**How it showed.** A file had a forged bill under `eBLVisualisationByCarrier`, and the true one as `document`. `bill show --file` called it the live document.

**Cause.** A request passed for the document inside, whatever its other fields held. `verify` added a caveat, but `CheckTitle` dropped that fact.

**Fix.** A file that only holds the document gets the verdict `wrapped`, from `Judgement.OfWrapper` and its twin in the verifier page. It is never `good-title`, `locked` or `live`. `CheckBill` has no verdict, so there it is a wrong call.

**Elsewhere.** We read every use of `Transport` and `Match`. `verify` and the page also gave such a file good title beside a dossier or a certification.
With a plain receipt, which gives no title, a request still verifies with exit 0, as 0.4.0 promised. Its verdict is `wrapped` there too, and the page is not green.

**Test.** `TestNoForgeryPassesInAFieldOfARequest` runs the command, and failed on the old code. The gateway was checked as a process.

**Cost.** An honest request gives no good title either. Its reader must check the document inside.
