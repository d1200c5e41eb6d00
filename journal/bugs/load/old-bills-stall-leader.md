# Presenting bills from the time of version 1 held up the others' writes

**Found by** an independent review of recent fixes, by a model. It came with [the fix for second payments](../trade/bill-paid-for-twice.md).

**How it showed.** On three nodes, a bank had 2,000 bills with 150 changes each from before the rise of `apply`, and presented 100 at a time from 64 clients under a credit that does not exist. Another member's writes took up to 0.83 s.
The review's own script is lost. This one did not pass 2 s, with all history in the page cache.

**Cause.** The leader read up to 20,000 old entries for each request, afresh each time, and charged nobody. That was on the workers that prepare everyone's writes, and up to 2,000 more for each request in order.

**Fix.** The reading takes a [turn](denied-votes-stall.md) of its own, which is charged to the line. The leader remembers how far it has got with about 60,000 bills, so a write that was cut short gets further at each try, and a past is read once.
What is left to read in order counts against the batch's turn. A bill with 64 payments of version 1 gets no more, as under version 2, which bounds the credits that one write must load. The search for the rise skips proposals that did not pass.

**Tests.** `TestALongPastIsReadOverSeveralTurns`, `TestWhatWasNotRecalledIsReadOnlyUntilTheTurnEnds`. The case now gives 0.09 s.

**Cost.** Up to 16 MiB on a node that has led such a ledger. A bill with more than 20,000 changes can now be presented.
