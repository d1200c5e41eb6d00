# The weakest rule was the real limit on every other

**Found by** the tests that try every order of proposals in `governance`, which excused it.

**How it showed.** Nodes change by 10 votes of 12, and members by 7. Seven members vote new keys, which they hold, for three others. They then cast ten votes.
Members of their own do the same against a count, and removals against a share. Seven that meet the rule for `rules` could simply lower the one for nodes.

**Cause.** A proposal was held to the rule of what it does, and not to the rules whose voters or terms it changes.

**Fix.** From version 3 a change of members needs every kind's rule, and a change of rules also each rule that it replaces. So while a set of members fails a rule,
nothing that it passes alone changes that rule, the electorate or a governance key, and it goes on failing. A proposal that is open at the rise to version 3 has its needs worked out again,
since that rise lapses nothing.

Before version 3 the leader declines the deciding vote (`weaker-rule`). It cannot wait for more votes, since the old `apply` closes a proposal at the first that is enough. The members have two ways on:
the vote to version 3, or making `rules` and then `member` as strict as the rest, which the leader allows. [A leader of 0.2.0 still saves such a vote](../upgrades/weaker-rule-under-leader-of-0.2.0.md).

**A lost key.** No rule may need any one member, and that holds for all rules together, so the others can always replace one key. Where so many are lost that the rest fail a rule, those seats are now lost for good,
and with them every change of members. No fix can avoid that: the ledger sees the same votes whether three keys were lost or seven members only say so.

**Not covered.** Members that meet the rule for `nodes` choose the operators, and a majority of those can certify anything. An audit finds that.

**Tests.** The explorer's `judgePower` tries every set of members at each vote that passes, with no excuse. `TestEveryOrderOfProposalsUnderUnequalRules` gives it counts, shares and class minimums, also across the rise.
Its old law compared only the counts of two rules, and so missed classes and the change of rules. Also `TestFewerMembersThanARuleAsksForCannotMeetIt`, `TestAProposalThatIsOpenAtTheRiseToVersion3IsHeldToIt`,
`TestTheOthersCanAlwaysReplaceALostKey`, and in `state` `TestBeforeVersion3TheLeaderLetsNobodyRoundAStricterRule`. The fault suite's recount has the new rule, and its driver casts the votes that a proposal needs.

**Cost.** None under the default rules. Under unequal ones, a change of members needs as many votes as the strictest.
