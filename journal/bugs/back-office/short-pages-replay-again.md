# Old feeds over many moved bills cost three times as much at every reading

**Found by** an independent test of the fix that ends a page after 32,768 replayed entries, by a model.

**How it shows.** Over 1,000 bills of 63 moves from before version 3, a feed takes 4.3 s of a node's CPU, against 1.5 before. Over 1,500 bills of 126 it took 27 s and 155 pages, against 7.3 s and 24. No event is missing.

**Cause.** Each page has a new witness, which replays up to 64 moves of each bill, and the page then ends.

**Why it stays.** This is the cost of that fix. Without it one page held up other parties' receipts, which is worse. A witness could be kept for a session's next page, but that is more memory for each party to hold, and was not tried.

**Test.** None, since it costs only time. docs/back-office.md names it.
