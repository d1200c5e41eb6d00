# A list of large drawings was refused

Found by an independent test of the SDK, by a model.

**How it showed.** `list --awaiting --limit 1000` exited 1: "these rows have more than 4194304 bytes".

**Cause.** The client fetched all of a page's rows with one Get.

**Fix.** The List call of [list-position](list-position.md) ends a page at 4 MiB, with a cursor. Against older nodes the
rows are read in parts.

**Test.** `TestAListOfLargeDrawingsComesInPages`.

**Cost.** A page may be shorter than its limit and still have a next one.
