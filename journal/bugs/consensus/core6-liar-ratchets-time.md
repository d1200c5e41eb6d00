# A dishonest leader moved ledger time ahead without limit, once an honest voter had restarted

**Found by** an independent test of the core, by a model, with one changed node among real processes.

**How it showed.** In an even set with right clocks, verified receipts were dated 71 minutes ahead after eight elections. An offer for one hour was refused as lapsed.

**Cause.** [An earlier fix](slow-clocks-and-old-log.md) lets a start judge inherited entries by the date of its log, until it first signs. But the leader decides whether a follower has anything to sign.
So the restarted voter took each entry that was nine minutes past the last. It then told the others that its log had reached that date, which made it their second holder.

**Fix.** In a set that bears a dishonest member, the log's date stands in for lost clocks only as far as the clock of one more voter bears it out. That voter must not belong to the leader's member.
With all honest clocks right, the log's date then adds nothing.

**Rejected.** Ending that trust once the node is confirmed leaves the liar ten minutes for each restart. So does a holder that keeps quiet about such dates, since it forgets at its next start why it took them.
Ending the trust with the first leader's term fails too, since the liar can name any term.

**Elsewhere.** The ceiling on terms also went by the log's date. That is [a bug of its own](core6-liar-splits-terms.md).

**Test.** `TestRestartsLetNoLiarMoveLedgerTimeOn` restarts one honest voter, or all, before each step. It failed on the old code.
`TestAVoterOfAnEvenSetThatStartsWithASlowClockTakesAnInheritedTailInTime` keeps what the earlier fix gave.

**Cost.** If half of an even set starts with clocks over 10 minutes slow, and the leader is the only other voter that is up, writes can wait for one more voter or for a clock to be set.
Those voters see just what they would see of a liar.
