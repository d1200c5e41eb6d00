# Valid writes were "not now" for a state that had not come about

**Found by** the fault suite's check `trade-rules`, in one short run of `rise`. Earlier runs had passed by chance.

**How it showed.** Eight honours that the rules allowed at the answer's position were told "not now", because earlier writes of their request would use up the cap.

**Cause.** [The trial of a request's rest](../client/not-now-holds-up-request.md) ended such writes if they were over three, to save round trips. We took the rule `busy` to claim nothing of the state. But the earlier writes were not saved, and might never be.

**Fix.** That special case is gone. Such writes are sent again, and judged in the real state.

**Test.** `TestNoRuleIsNamedForAStateThatHasNotComeAbout` had demanded the wrong answer for four pairs, and now forbids it for 25. The fault test is unchanged.

**Cost.** Each write that is denied only once an earlier one of its request is saved costs a round trip, so 25 of them over 100 ms break the 2 s bound. That is the expected failure `dependent-denials-take-round-trips`, in the same test.
