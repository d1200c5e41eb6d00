# One bill with many notes stopped everybody's feeds and receipts

**Found by** an independent test of the clients, by a model. Under 0.2.0 it added 60,000 notes to one bill, and upgraded.

**How it showed.** The feed of a member with no part in the bill timed out at every try, and each try cost the nodes 70 to 90 CPU seconds. With 200,000 notes
and two such readers, no node served anybody a feed, a history or a receipt, even after the readers had gone.

**Cause.** Our fix for [feeds before version 3](feed-before-version-3.md) asks, for each entry, whether its bill changed later. It read every page of notes up to that change,
so n notes cost n*n/32 reads. A page of a feed was bounded by its entries and not by this work, and it holds a turn that receipts need.

**Fix.** `VisitChanges` crosses a run of notes by a binary search on the version, which also spares a leader that looks for payments of version 1. A witness works out
the bystanders of a run of notes once. A page ends once its witness has replayed 32,768 earlier entries, which is the same fault with [many moves](long-bills-stall-others-feeds.md).

**Tests.** `TestAWitnessReadsLittleForALongRunOfNotes` counted 307,551 rows for 4,000 notes, and allows 100. `TestAPageEndsOnceItHasReplayedALongPast` runs real nodes.
`TestNotesAreToldToWhoHadTheBillThen` passes before and after: it holds the answers to who really had the bill.

**Runs.** The tester's feed takes 0.3 to 0.4 s and 1 CPU second, and the others are served beside the two readers. On a ledger of 0.2.0 with 270,827 notes and moves of eight bills, five members' feeds
held exactly their events, 15 times of 15: just after the upgrade, while nodes restarted, and through the command of 0.2.0. A first run of that check misread the command's JSON, and so saw no event.

**Cost.** A page that ends early forgets up to 63 changes of each bill. By estimate, where the index is not built yet and about 1,000 bills with 64 or more changes alternate, a feed does up to eight times the replay.
A page still does not end when its caller goes, and it never ends within one entry.
