# Valid writes were "not now" for a state that had not come about

**Found by** the fault suite's check `trade-rules`, in one short run of `rise`. Earlier runs had passed by chance.

**How it showed.** Eight honours that the rules allowed at the answer's position were told "not now", because earlier writes of their request would use up the cap.

**Cause.** [The trial of a request's rest](../client/not-now-holds-up-request.md) ended such writes if they were over three, to save round trips. We took the rule `busy` to claim nothing of the state. But the earlier writes were not saved, and might never be.

**Fix.** That special case is gone. Such writes are sent again, and judged in the real state.

**Test.** `TestNoRuleIsNamedForAStateThatHasNotComeAbout` had demanded the wrong answer for four pairs, and now forbids it for 25. The fault test is unchanged.

**Cost.** Each write that is denied only once an earlier one of its request is saved costs a round trip, so 25 of them over 100 ms break the 2 s bound. That is the expected failure `dependent-denials-take-round-trips`, in the same test.

**Why that is still open.** Three designs without those round trips have each given a wrong result. One is the special case above. Another [saved the later writes, and left the order to the client](../client/order-guesses-end-valid-writes.md).
The third [held back only writes on the same key](../client/order-across-keys.md). The leader cannot pass a "not now" until the client has given that write up, since a later copy could save it out of order.

**A lead.** The leader could name the denials that it only foresees. The client would send the request again with those writes marked as never to be saved, and the leader could then judge them in their turn and go on.
That takes two round trips for any number of pairs. It changes the frames, the SDK and the leader, and needs a rule for a marked write that proves valid after a lost reply. It was not built.

The writes of other calls [no longer wait for those round trips](others-wait-for-denials.md).
