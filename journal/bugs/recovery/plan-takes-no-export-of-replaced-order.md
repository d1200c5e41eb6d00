# A plan refused every source that had gone on under a replaced order

**Found by** a model's review of [the same bug in nodes](mend6-export-of-replaced-order-fills-nothing.md).

**How it showed.** The only copy of some old entries was an export that had been updated under an order which was later replaced. `recover plan` refused it, even with `--replaces`, and advised installing that order.

**Cause.** An order that the planner lacks may be the newest, whose writes must not be dropped in silence. The pool did not tell such an order from one that is known to be replaced.

**Fix.** There are two ways to know (`pool/replaced.go`). If an installed order has ended that order's nodes, the rest of the export is void already. If `--replaces` names its plan, the rest is listed as a loss, and the plan ends every node set that the export names.
Either way the entries before the order count, and the replay checks them. The uncertified end of the replaced base counts only as a tail. Any other unknown order is still refused.

**Looked at too.** Receipts, anchors and `network.json` were refused in the same way, though a signer is told to send them. They now follow the same rule. Disks and bases have no lineage, so they need `--replaces`, which says where the order lies.
Packs are not cut, since a bucket may also hold the history that the order had made void, and a cut would hide that. A plan that meets the order in them still stops.

**Tests.** `TestAnExportThatWentOnUnderAReplacedOrder` was the expected failure. `TestADiskThatWentOnUnderAReplacedOrder` is new.

**Cost.** The planner cannot verify a certificate of the replaced order's nodes. A false one can add an objection or a node set to end, but no entry.
