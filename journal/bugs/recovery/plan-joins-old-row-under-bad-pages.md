# A join could not tell which damaged state had a row's latest version

**Found by** a model's review of [the join by rows](rcv6-plan-joins-no-pages-of-two-tables.md).

**How it showed.** In two stores, some rows lay under a newer bad page, and each store had the latest version of some of them. The join took all from the first store, so the digest refused it in either order.

**Cause.** A store does not date its rows. I had taken that to mean that rows bear no dates.

**Fix.** Most rows record the position of their latest event, and that now decides (`state/doubts.go`). Drawings and the rows of governance do not. For those the join guesses: a drawing's later state, and else the longer value.
If the digest refuses that, a search tries other versions, the fewest changes first, and then also the deletion of any one row. `apply` only ever deletes one key. The digest is a sum, so a trial costs one addition and one hash, and reads no row.
Nodes share this [join](nodes-join-no-adjoining-pages.md).

**Tests.** `TestCopiesThatEachHaveANewerRowUnderABadPage` was the expected failure, and now also has three wrong guesses beside a deletion. `TestARowThatRecordsAPositionLeavesNoDoubt` covers the dates.

**Cost.** Each of the two searches ends after about a million trials, which take a few seconds. That covers every combination of 20 undated rows on which the copies disagree, or three wrong guesses among 180. Past that the state is refused, and the signers are told.
