# A bulk line's "file" was ignored beside "transportDocumentReference"

**Found by.** An independent test of bulk issue, by a model.

**How it showed.** A manifest that gave each number under its DCSA name issued the manifest's own lines as bills, for good.

**Cause.** `readLine` took any line with that key, or with `issueTo`, for the document itself.

**Fix.** Such a line is refused if it also has a `file`, or a `document` that is not that of a true issuance request.

**Test.** `TestALineThatIsADocumentAndNamesAnotherIsRefused`, and the find's script.

**Cost.** None.

**Options and wrong turns.** Following the `file` would be a guess about a write that cannot be taken back.
