# A bulk rerun called live bills "refused"

**Found by** an independent test of the fixes of [bulk-issues-half-uploaded-file](bulk-issues-half-uploaded-file.md) and [bulk-numeric-number-goes-to-later-line](bulk-numeric-number-goes-to-later-line.md), by a model.

**How it showed.** 0.2.0 had issued `A1.pdf.pdf`, and a line that followed one with the same number as a JSON number. The same command now refused them, and gave
no receipt. So too for a copy that 0.2.0 had issued, and for a saved file once another with its number came before it. A saved `A1.pdf.partial` was skipped.

**Cause.** The objections to a name, to a copy and to a number that is claimed were final before any node was asked.

**Fix.** All go through `Item.object`, which marks the file as unfit. The client sends such an issue only if its version is used up, so it can get its
receipt and cannot be saved anew. `*.partial` and `*.filepart` are refused in that way, and no longer skipped.

**Test.** `TestBulkObjectsToNoIssueThatIsSaved`. In a random folder of 9,069 files, with nodes killed and paused, all 2,572 that 0.2.0 had saved gave their receipts,
and none that the dry run refused was saved anew.

**Cost.** Each such refusal takes a read, so with no majority it is "not now". A run exits with 1 while an upload lies in its folder.
`--dry-run` asks no node, and still lists such a saved bill as refused.
A refused `A1.csv` with the very content of `A1.pdf` is the same write, so it reads "already saved" once that is, which may be only on the
second run (10 and 11 of those files, in two trials).
