# Slow voters backdated the start of a deadline

**Found by** a model that tested version 6 on real nodes.

**How it showed.** The voters came back from an outage of 15 days with the old time, and every signer's clock was right. An honour was dated 15 days back. Once the clocks were set, `keep` was saved 5 s after it. Offers lapsed early in the same way.

**Cause.** The start of a deadline was checked only against a date that is ahead of the signer.

**Fix.** It is also "not now" if the signer's clock is over 30 s past the date. Without a signed clock, `high` stands in. We did not take the 5 minutes of the other side, since an offer may last less than that.

**Cost.** A machine that is over 30 s fast starts no deadline until it is set. It gets the same messages as a right one beside slow voters.

**Test.** `TestNoDeadlineRunsFromADateThatTheSignerHasPassed`.
