# A deadline ran from a leapt date

**Found by** [a check of where new features meet](../../checks/where-new-features-meet.md), by a model.

**How it showed.** All clocks were right, and ledger time was 20 hours ahead. An offer for 5 s was taken after 40 s.

**Cause.** No date is before ledger time, and ledger time counted as bearing the date out.

**Fix.** No deadline starts from a date that is over 5 minutes past the signer's clock or `high`. A proposal on time is exempt, since it is the way out.
Dates stand still in a leap, so a sketch that was made ahead at first slipped past the rule. It no longer holds then.

**A leap that no vote can undo.** No reset goes past version 5's last ledger time, or a recovery's. The rule would stop all government of such a ledger, so its proposals are exempt too, and lapse late.
Its offers and the 14 days after an honour wait until the clocks reach the leap, as do right signers' writes on deadlines within it. That is safe, but bad after a leap of a year.
Letting the vote pass that floor would heal it, and would [undo refusals](refusal-undone-with-a-leap.md) that version 5 gave as final. We kept the floor, since a fault may cost time but no right answer.

**Cost.** A signer that is over 5 minutes slow starts no deadline. A leap of under 5 minutes still lengthens one by as much.

**Tests.** `TestNoDeadlineRunsFromALeaptDate` and `TestMembersGovernDuringALeapThatNoVoteUndoes`.
