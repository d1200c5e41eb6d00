# One lying node could block a client's session for good

**What happened.** An entry node refused a write rightly, but named position 2^60 as the state in which it had found that. A second node agreed on the rule, and the client took the position into its session.
Every later read then failed as "not now", since no node had got that far. A profile stores its session, so a restart would not have helped. No release had this bug.

**Cause.** The client checked a reply's size against its certificate. A refusal had since gained [a position of its own](reviewed-refusal-names-early-position.md), and nothing checked that.

**Fix.** The client lowers the position to the last one that the certificate covers. It does not reject the reply, because an honest node's state can be ahead of its certificate.
The lower position is still true for such a node, which names a conflict only once the winning entry is certified.

**Test.** `TestARefusalAtAMadeUpPositionDoesNotBlockTheSession`.
