# The rule for members is the real limit on every other (open)

**Found by** the tests that try every order of proposals in `governance`, which excuse it.

**How it shows.** Nodes change by 10 votes of 12, and members by 7. Seven members vote new keys, which they hold, for three others. They then cast ten votes.
Adding members of their own does the same against a count.

**Cause.** New keys are for a member that has lost its own, so that member cannot be asked to agree. The ledger cannot tell whose hands a new key is in.

**What the fix would be.** In a new version of `apply`, a proposal that adds a member or gives new keys must meet every kind's rule. So this one needs no new feature, but it
changes rules that members have voted for. And a member that has lost its key cannot vote for its new one, so it could lose its seat for good where a strict rule needs its class.
It is a choice for the members, who can make it today by a rule for `member` that is as strict as the rest, as the default rules are. **It was not tried.**

**Test.** `TestFewerMembersThanARuleAsksForCannotMeetIt`, in `governance`, is expected to fail.
