# A call that waited through a recovery kept demanding a void size

**Found by** an independent test of the SDK, by a model.

**How it showed.** A transfer began during the outage, and waited out its 60 s while the new nodes saved other writes of the same profile.

**Cause.** The read of the bill's version took the session's size once, and the same call was sent until its time ran out.

**Fix.** Every call that rests on the session runs in `inOneEra`. If the client takes up an order meanwhile, the call ends and begins again, and any answer that it has got is dropped.

**Where else I looked.** Gets, scans, lists, pages, receipts, consistency proofs and the directory all go through it. A page that was heard just before the order could be handed on under the new era.
A feed without `--follow` kept its void end as its goal, and now reads the end again.
A position that the caller gives, as `MinPosition` or in `Tidewater-Position`, has no era. A void one gets "not now", and never a wrong answer.

**Test.** `TestWaitingReadsGoToTheNewNodes`, which fails on 0.4.0.

**Cost.** None that shows.
