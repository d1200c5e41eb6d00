# `status` called a sound ledger dead when it could not ask the voters

**Found by** an independent record of clients under faults, by a model. The case of the revoked key was found by an independent test of the console, by a model.

**How it showed.** A member that reached only its own follower was told that writes could not commit, and pointed to a recovery. Its writes were saved. A revoked key was told the same if a retired node still ran.

**Causes.** `Status` dialled each node directly, and never took a detour as writes do. And it reported a refusal of the key only if no node was up, where a retired node's goodbye counted as up.

**Fix.** If a survey finds no leader, and some node hears peers that the client has not reached, the client surveys again through that node. Only a node in service outweighs a refusal.

We did not take the own node's word for the leader. That would give a leader, but no margin and no account of the other nodes.

**Tests.** `TestStatusDoesNotCallALedgerDeadThatItCouldNotAsk` and `TestStatusTellsARevokedKeySoThoughARetiredNodeRuns`. Both failed before the fix.

**Cost.** For such a member `status` takes a detour to each node, after up to 2 s for the direct dials.
