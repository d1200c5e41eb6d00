# The console's errors named the API's fields

**Found by** an independent test of the console, by a model.

**How it showed.** A form was told to give "amount" with "original", and has no fields of those names.

**Cause.** The gateway's words were shown as they came.

**Fix.** Each control knows its name and its label. In the answer to a wrong request, a form puts the label in place of each quoted name.

**Test.** "…and its errors name the form's fields" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None.
