# Where the manual of 0.4.0 contradicted itself

A model that listed the promises of 0.4.0 found 15 pairs of sentences that disagree. The stronger promise stands, unless it is impossible, unsafe or a new feature. Each outcome was checked against the code.

| item | the two sides | outcome |
|---|---|---|
| X1 | A late copy is never saved behind a later write on its key, or it may be. | The stronger stands. The client was fixed. |
| X2 | A leader cannot move ledger time, or it can by 10 minutes, and by any amount in an odd set. | Impossible. Followers must allow for honest clocks that differ, and an odd set bears no liar. The changelog now gives the limit. |
| X3 | Every receipt that a recovery kept verifies, or one kind is void. | The stronger stands. The verifier [was fixed](../bugs/recovery/ops5-kept-receipts-called-void.md). |
| X4 | The genesis verifies every receipt, or a recovery order is needed too. | The text was corrected. |
| X5 | Nobody is left out of a feed after an accepted loss, or a member may be. | The stronger stands. The code already gave such events to every member (`trade.Anybody`), so the caveat was deleted. |
| X6 | Clients may be upgraded at any time, or some must wait for the nodes. | The stronger stands for an upgrade from 0.4.0. Nodes of 0.3.0 carry no detours, so there a client that reaches only another member's node must wait, and the manual says so. |
| X7 | No `--out` replaces an anchor, or `anchor` and `monitor` write over one. | The stronger stands. Both now read the file again under a lock. |
| X8 | Any node takes writes, or observers and retired nodes take none. | The text was corrected. Observers do. |
| X9 | A client with no node that reaches the leader cannot write, or a detour serves it. | The stronger stands, and the caveat was narrowed to a client with no path at all. |
| X10 | An unanswered copy is not saved after its expiry, or it can commit later. | Impossible. An entry that was appended in time may already be committed, so no leader may drop it. The promise now names the moment that a client can observe. |
| X11 | "Not now" means not saved, or under a revoked key it may have been. | The text was corrected: such an answer names no position. A second reader points out that "unknown" would keep the stronger promise. That is [an open bug](../bugs/client/revoked-repeat-not-now.md). |
| X12 | A demand for `bill.transfer` covers every new holder, or not `take` and `honour`. | It now covers every event by which the holder gives a bill away, offers and presentations among them. `take` and `honour` are the recipient's acts, and complete what the holder has approved. |
| X13 | `same-key` and `filer-revoked` always refuse, or a renewal allows the approval. | Both hold. An approval names a version of its instruction, and a renewal makes a new one. |
| X14 | The wait of 3.8 s followed two lost leaders, or three, and other figures differ. | Each figure now stands once, in the README's known issues. |
| X15 | A node whose bucket is down is not ready, or it is. | Unsafe. One provider's outage would take every node out of service, though each has all its history. It is not ready if it has entries only there. |
