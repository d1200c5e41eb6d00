# A snapshot needed a commit, and the commit needed the nodes that waited for the snapshot

**Found by** an independent test of disk faults, by a model. The wait of a lagging voter beside one with a hole was a documented limit.

**How it showed.** After an accepted loss, two of three nodes found their state damaged. They waited for a snapshot for ever, beside a sound third node.
Likewise a leader with a hole could not feed the one voter that it needed, and that voter got no snapshot.

**Cause.** Nodes pinned their state only at a root entry that a leader had flagged and a majority had committed.

**Fix.** Every root entry carries the digest, so any stored state can be verified. A node that waits for a snapshot watches its sources' commits. If none
moves for a second, it asks each to pin its store where it is (`join/standstill.go`, `Machine.Pin`). A mending node offers its state under the certificate in
its ledger. A node that has just installed a snapshot has no certificate, and passes on the offer that it took. A mending node now refuses the request for a snapshot
point, which it used to swallow. A snapshot that was given up is tried again at a standstill, since no newer one can come.

Snapshot points stay for the usual case: they give every node the same pin, so a joiner can fetch from all at once.

**Tests.** `TestOneSoundStateRestoresTheOthersWithNoCommit` and `TestALaggingVoterAndOneWithAHoleMakeAMajority` (real processes) fail on 0.2.0.
`TestANodeOffersItsStateWithNoCommit` covers the transfer, and the fault scenario `shared-damage` the whole under load.

**Cost.** The bulk protocol has one more request. Nodes of 0.2.0 refuse it, so the source and the node that asks must both run 0.3.0.

**What is left.** Writes wait for the transfer, which takes longer than the 2 s that are promised while a majority is up. The simulator has no transfers, and does not model this.
A state can now be pinned during a transition. A new disk that starts from it can write the handover only once it has filled in the transition entry.
