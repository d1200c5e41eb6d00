# Recovered nodes refused a release that the members had accepted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members lost their majority during an upgrade, made the new nodes' cards with 0.4.0, and started them on 0.5.0. Every node said that 0.5.0 was not accepted, and nothing was committed.

**Cause.** Until the new set's first certificate, nodes go by a directory that is made from the order alone. It listed only the releases on the cards.

**Fix.** Once a new voter has replayed its ledger, it adds the releases that this ledger accepts to that directory (`Register.AdmitCodes`). The addition is neither saved nor passed on, and the first proof replaces it.
A release that the ledger does not accept is still shut out.

**Not taken.** Listing the releases in the order would change a released format, and would not help an order that is signed already. Letting a node admit its own release would let any release commit.

**Elsewhere.** The order's directory lists only the cards' platforms too, but a new node's counter is on its card's platform. Clients do not judge releases.

**Tests.** `TestRecoveredNodesRunAnAcceptedReleaseThatIsNotOnTheirCards` in `internal/lab/localnet/drill` runs the case on real nodes, and does not finish on the old code.

**Cost.** None. A new voter with an empty disk still learns of such a release only from the others' first certificate.
