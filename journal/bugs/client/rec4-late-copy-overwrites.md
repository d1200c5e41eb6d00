# A put that had timed out overwrote the same client's later, confirmed put

**Found by** an independent check of a record of clients' calls, by a model. A paused leader forwarded an old request when it resumed, in 8 rounds of 8.

**Cause.** A fence stopped a stray copy only if that copy also held a write which the fence had saved. A later write in a request of its own was no fence at all.

**Fix.** The client remembers the subjects of its strays. It signs every later write on one as a fence that expires after the stray. Every node notes the subjects of saved fences, and the leader cuts short
a request of the same key that expires earlier and shares a subject. This is the leader's guard, so it needs no vote and changes no stored format.

Three things had to follow from that.

- A fence can time out too, so the next must expire later still. With one mark in each 100 ms, calls with short deadlines would have pushed `Until` more than 30 s ahead. There are now 20 marks. The client uses the first wherever there is room, since leaders of 0.4.0 know no other.
- Another client of the same key may have a live write with an earlier expiry. So a write that is cut short at the head of its request goes again with a full lifetime. That expiry goes on rising by the client's own clock, since ledger time may stand still.
- Another program's expiry can have a mark by chance. If it lived for an hour, it would close its subject for that long, so the leader ignores the subjects of a fence that lives for over a minute.

**A first attempt that failed.** A node that starts does not know the fences in its store, so it stopped every request that was old enough. After an outage of all nodes, each request of a backlog was then cut short in turn, and
the simulator's `TestWithOutboxes` found a backlog that drained too slowly. Such a node now passes writes whose subjects have no row yet, and once one write has been stopped, the client signs no request with an earlier expiry.

**Not chosen.** The client could send the ended write again ahead of the later one. That saves a write which its caller has given up, and does not settle one that is "not now".

**What remains.** The order is one client's, so two runs of a command have none between them. It needs a client, an entry node and a leader of 0.5.0. If writes on one key time out one after another less than 5 ms apart, `Until` creeps past 30 s.

**Tests.** `TestAWriteThatTimedOutIsNeverSavedBehindALaterOneOnItsKey` and `TestAWriteThatAnotherClientsFenceHasStoppedGoesAgainAtOnce`, which both failed before the fix, and `TestAFenceStopsTheEarlierRequestsOnItsSubjects` for a next leader and a restart. The simulator's check of order had excused writes that were given up, and no longer does: the old code fails it in 6 seeds of 300.

**Cost.** A write that a fence stops by mistake takes one more round trip. That includes a write on an existing row that was begun before the last entry in the store of a leader which has just started. A client of 0.4.0 does not renew its expiry at once,
so it is [spared this rule](out5-old-client-fences-itself-off.md). A request lives up to 19 ms less. A fence takes two of a node's 49,152 places for a member where it took one.
