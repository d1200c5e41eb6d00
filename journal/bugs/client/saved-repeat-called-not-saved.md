# A saved write that was sent again was called "not saved"

**Found by** an independent review of the leader's accounting, by a model.

**How it showed.** A member repeated 40,000 saved writes, each followed by a new one on its key. 25,300 ended as "not now", as of a position behind their own entries.

**Cause.** A node that was too busy to read a repeat's entry said "unknown" with the rule `busy`. The SDK took that for a rule's denial, and ended the write because a later one on its key was saved.

**Fix.** That answer has a rule of its own, `repeat-waits`, which the SDK counts among those for a used version or reference. It came with the fix of [a lost reply](lost-reply-reorders-request.md).
The case now gives all 40,000 receipts.

**Tests.** `TestARepeatThatANodeHasNotReadIsSentAgainBehindALaterWrite` for the SDK, and `TestARequestOfRepeatsIsCutShort` for the rule that the node gives.

**Cost.** None.
