# A client of 0.4.0 was shut out of a record by its own fence

**Found by** an independent test of the fixes to writes' outcomes, by a model. The client gave a put up, and sent it again with another. Its next put on that record failed after 10 s, with no fault anywhere. No release had this bug.

**Cause.** The [fix for late copies](rec4-late-copy-overwrites.md) stops a request that expires before a saved fence on the same document. The leader applied that to every client that promises fences.
A client of 0.4.0 makes that promise, but sends a stopped write again with the same expiry.

**Fix.** The rule needs a promise of its own, `renews` in the Hello, which only the new client makes. The entry node passes it on as a suffix of the batch's line, since a leader of 0.4.0 would reject a new field.
The other two rules in `overtake.go` stop only a write that comes before a repeat or behind a "not now", and any client gets past those by leaving the answered writes out.

**Not chosen.** The digits of the expiry could carry the promise. But the new client must go on ending fences in 01 for leaders of 0.4.0, as the old one does, and a fence can be a late copy too.
A field that waits for version 5 would leave ledgers under version 4 without the rule.

**Tests.** `TestNoFenceClosesASubjectToAClientThatDoesNotRenew`, and this find's script among the fixed ones, which failed before the fix. The stand-ins for the new client, in the simulator and in unit tests, now make the promise too.

**Cost.** An entry node of 0.4.0 drops the promise, so late copies are sure to be stopped only once all nodes are upgraded. Under a leader of 0.4.0, a member's writes may wait in two lines and so get two shares.
A forwarded batch has 7 more bytes.

**Since 0.6.0.** Nodes now turn away the writes of 0.4.0's clients, so its script has gone. `TestANetworkOlderThan050IsRefusedAsPeersAndUpgradesWithAPause` checks that.
