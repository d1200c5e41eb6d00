# A feed that a recovery had stopped suggested a void position

**Found by** the checks of 0.4.0, by a model.

**How it showed.** With a base of 5 entries, a running feed printed "use --from 7", and then the refusal with the right cursor. To follow the hint would have skipped new events.

**Cause.** `printFeed` printed its hint whatever the error.

**Fix.** After `past-base` it prints none. The JSON list had the same mistake in `next`, and now leaves that out.

**Test.** `TestTheHintOfAFeedThatHasPrintedAVoidEvent`, on real nodes, was the expected failure.

**Cost.** None.
