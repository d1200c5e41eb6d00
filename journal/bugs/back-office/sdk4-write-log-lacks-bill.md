# The log of writes did not name a bill whose number came from its document

**Found by** an independent test of the gateway, by a model.

**How it showed.** Two clerks each issued a DCSA document with no `number`, and both got 504. Both bills were saved, and no line told whose was whose.

**Cause.** The line was written from the request's fields, and only the SDK took the number from the file. Writes of governance were logged before their body had been read, so they named nothing either.

**Fix.** The line of an issue has the file's number. A write of governance is logged once its body is read, with its proposal or node, and its reference.

**The same mistake elsewhere.** We went through every route that writes. Each other event names its document or instruction in `id`.

**Test.** `TestGateway/log_names_what_is_sent`, which fails on 0.4.0.

**Cost.** None.
