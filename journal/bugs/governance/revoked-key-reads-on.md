# A key that was shut out read on

Found by an independent test of the gateway and the client protocol, by a model.

**How it showed.** A revoked key, a removed auditor and a leaver each sent calls, left the replies unread, and minutes later drew pages of
the present state.

**Cause.** A node checked the key as a call arrived. The call could then wait without limit for room on its connection, and took its view
afterwards.

**Fix.** Every read is judged again once its answer is made, by a roster at least as new as that answer (`recheck` in server/rights.go). Get
uses the roster of the very view that it reads.

**Test.** `TestACallThatWaitsIsJudgedByTheRosterThatAnswersIt`. On the old code each of the three got 29 or 30 replies with the later
record.

**Cost.** One comparison of pointers for each read, unless the roster has changed.

Closing connections at a change of roster was not chosen: it would race with answers that are being built.
