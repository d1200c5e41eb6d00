# A request with a field of its own is issued, and then fails against its receipt

**Found by** an independent test of [the fix for wrapped forgeries](cli7-wrapped-forgery-gets-good-title.md), by a model. That fix caused it, and stays, since a forgery with good title is worse.

**How it showed.** A request with one more field, even `holder`, was issued. `verify` and `bill show` then called that very file another document.

**Cause.** There were two rules. The issue took the document inside any wrapper if that document was complete. A check took it only among DCSA's own fields.

**Fix.** `Document.Request` is the one rule for an issue, an approval and a check: only DCSA's fields and terms such as `holder` stand around the document. A whole document among any other fields is refused, and the error names the field.

**Old bills.** 0.4.0 took the document inside any wrapper. If that is no request, `verify` now says that the receipt is true and that the document inside matches, with [the verdict `wrapped`](doc7-forgery-in-request-field.md) and exit 3.
The ledger holds nothing of the other fields, so exit 0 for the carrier's file would be exit 0 for every forgery around the same document. A repeat of such an issue still gives its receipt.

**Test.** `TestAFileThatIsIssuedPassesForItsBill` failed on the old code. Five wrappers were also given to the commands of 0.4.0 and 0.5.0 to issue, and were checked under a light load while a node was killed.

**Cost.** A carrier must remove its own fields from a request.
