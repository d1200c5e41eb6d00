# A plan could not pool the base of an earlier recovery

**Found by** an independent test of [the fix for plans that drop an order](rcv6-plan-drops-installed-order-silently.md), by a model.

**How it showed.** The only copy of 500 saved writes was the first recovery's file `base`, which every member has. The signers' objection named that file, and `recover plan` refused it as no sound receipt.

**Cause.** The pool had no kind of source for a base.

**Fix.** The format now has a package of its own, `basefile`, which can read a base at any position. A pool takes its entries and certificates, any state that it starts at, and the earlier history that it carries.
Its uncertified end is a tail, as a disk's is. The file has no checksum, so each root entry is compared with the entries before it. A damaged entry comes from another source, and a damaged certificate is left out, since it would pass for a fork.

**A trap.** A base that ends at the very state that it starts at holds no certificate. That one is only in its plan, so a later plan takes it from the installed order or from `--replaces`.

**Looked at too.** A base inside a folder of receipts was passed over in silence. Such a folder is now refused, like one that hides a disk. `recover sign --check` shares the pool, so it takes a base too.

**Tests.** `TestAPlanFromTheBaseOfAnEarlierOne` was the expected failure. Its neighbours damage and cut a base, and plan from one that starts at a state. `FuzzIndex` covers the reader. The find's script holds with its control.

**Cost.** A pooled base is read and hashed once more than it is replayed. Nothing is read past a damaged length of a record: the signers are told, and any other member's copy serves.
