# To keep the order after a lost reply, the client ended valid writes

**Found by** a model test of the client and the state machine, written by a model, and confirmed on real nodes.

**How it showed.** A write that was valid in every state ended with `MayBeSaved` while its caller still waited. Often it was saved already. Or it was told that
"a later write on the same document or key has been saved first", when that one was a conflict which a node had been too busy to read.

**Cause.** A leader saved a write though an earlier one of the request, on the same key, was "not now". Any later copy could then save that one too late. Four fixes
taught the client to guess whether a lost copy had done so (`overtaken`, `mayBePassedOver`, `noteLostCompany`, `endOvertaken`). Where it could not tell, it ended the write.

**Fix.** The leader saves no write while an earlier one of its request, on the same subject, is "not now". It cuts the request short there. So wherever a write is saved,
those before it are saved or refused for good, and the client can always send the rest again. The guesses are gone. The leader's older rule stays: it stops
a stray copy of a write that has ended. So does the client's check of a single reply, for leaders of 0.2.0.

**Tests.** `TestOrderAndResultsHoldThroughEveryFault`, which takes `-order-seeds`. The real client writes to the real state machine through fake entry nodes, in virtual time.
The test words the replies itself, as package `server` does. A seed fixes the draws, but not the client's own lots or the scheduler, so a failure prints the story of its round.
`TestAWriteThatWaitsForANotNowGoesAgainAtOnce` holds the cost to a round trip.

These are the seeds, of 64, that failed with one thing taken out. Each row that fails does so within the 16 seeds that run by default.

| code | taken out | out of order | other |
|---|---|---|---|
| before | nothing | 0 | 56 ended a valid write, each beside a caller that gave up or an unread entry |
| before | the hold on later requests ([first fix](submit-passes-same-key.md)) | 64 | |
| before | the leader's rule ([lost reply](lost-reply-reorders-request.md)) | 64 | |
| before | the client's `overtaken` (the same) | 63 | |
| before | [`mayBePassedOver`](repeat-overtakes-new-write.md) | 0 | 3 ended a valid write with neither of those beside it |
| before | [`repeat-waits` as used up](saved-repeat-called-not-saved.md) | 10 | 15 called a saved write "not saved" |
| before | [`endOvertaken`](given-up-write-lets-earlier-pass.md) | 12 | |
| before | [`noteLostCompany`](cut-repeat-loses-order.md) | 15 | |
| after | nothing | 0 | none |
| after | the hold on later requests | 64 | |
| after | the new rule | 63 | |
| after | the leader's older rule | 43 | |
| after | `repeat-waits` as used up | 0 | 6 called a saved write "not saved" |
| after | the count of unanswered copies | 0 | 39 did so |

With nothing taken out, the new code passed 1,000 seeds.

The same callers and checks ran for 40 s against three real nodes. About every twelfth large read of the client lost its connection, and every few seconds the leader was paused or killed.

| | writes | connections cut | faults of nodes | valid writes ended | out of order, or a false result |
|---|---|---|---|---|---|
| before | 87,957 | 196 | 10 | 425 | 0 |
| after | 68,046 | 215 | 9 | 0 | 0 |

The machine was crowded, so the numbers of writes are no measure of speed.

**Cost.** Each "not now" that is followed by a valid write on its subject costs the rest of that request a round trip. A request with 20 such pairs takes 21, so on a long
path it can pass 2 s. Other requests do not wait, unless they are on its keys.

A leader of 0.2.0 lacks the rule. It could always reorder a request that it judged twice. The guesses did cover a first copy at such a leader and a second at a new one,
and that is lost (`order-under-leader-of-0.2.0`).

**Options and wrong turns.** One write for each key in a request needs no rule at all, but gives a key 6 writes a second at 160 ms. Cutting only the writes on that subject
would be cheaper, but a request would then not be applied in order. The model was expected to find a fifth way to reorder in the old code, and found none.
Its first version had a bank issue the bills, so no note ever became valid.
