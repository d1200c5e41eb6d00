# The vote on time revived a copy that its client had forgotten

**Found by** [a check of where new features meet](../../checks/where-new-features-meet.md), by a model.

**How it showed.** The voters were 20 hours fast. A write timed out while a link held its copy, ledger time passed its expiry, and the client saved a later write. The members voted time back, and the copy overwrote that write.

**Cause.** A client forgets a stray once ledger time is past its expiry, so the later write was no guard. The vote made the copy young again.

**Fix.** The settled time that nodes tell, and each request's number, count the resets in their top bits. The leader cuts short a request with a lower count than the ledger's, and a client that still waits numbers it anew.
A client forgets nothing on the word of a node that has yet to learn of a reset. No stored format changed.

**Not chosen.**

- Refusing an expiry beyond the date plus the longest life only delays the copy, which looks fresh when the true time gets there. Drafts also live for 7 days.
- Judging expiries by a time that never goes back would make every new request live as long as the leap.

**Requests without a number** were still revived after that fix. Nothing in one says when it was signed, so after a reset the leader takes none. That costs a 0.5.0 client an upgrade.
We first thought that drafts needed a new format, but the client numbers a draft when it submits it. Whoever submits an expired draft again after the vote asks for it anew.

**Cost.** After a reset, writes go round until their client's next pulse. Nodes send one within half a second, and at worst it takes 2 s.

**Tests.** `TestACopyThatHasExpiredStaysSoAfterAVoteOnTime` and `TestNoStrayIsForgottenByATimeThatHasBeenTakenBack`.
