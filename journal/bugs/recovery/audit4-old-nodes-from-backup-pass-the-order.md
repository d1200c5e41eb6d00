# Old nodes that went on from a backup fooled a verifier that had the order

**Found by** an independent test of the verifiers, by a model. A reading of `Base.Holds`, by another model, had named the cause.

**How it showed.** After a recovery, the old nodes were started from machine images. They certified a former holder under a fresh nonce, and `verify --order` exited 0.

**Cause.** `Base.Holds` had two answers where there are three. An order lists the base's roots only from its certified size on, and every smaller size passed, whatever its root.

**Fix.** `receipt.Trust.Standing` answers "stands", "void" or "cannot tell", and `Base.Holds` is gone. The verifier page has the same rule.

- A receipt of an ended set is void if its entry is dated after the order, since `apply` refuses an order that is dated before its base.
- It is also void if its path contradicts the base's edge. That exposes many backdated receipts, but not all.
- An order now ends every set before it. It used to end only the last, so images from before a change of nodes passed untouched.
- The SDK takes no certificate from a node unless it stands. A node that has caught up always has one.

**What stays.** Offline, a receipt below the certified size that is dated before the order, and whose path does not contradict the edge, is valid with `Proved.Standing` set to "cannot tell".
A true receipt has the same form, so only an anchor can part them. That is the known issue `retired-keys-forge`.

**A fix that would have been wrong.** To demand that every old receipt leads to the edge would void nearly all true ones, since a receipt's tree seldom covers the whole subtree in which its entry lies.

**Where else I looked.** `anchor`, `export` and `receipt` join an old checkpoint to the newest by a proof. `CheckBill` compares the receipt's commitment with the live row.
Sessions, cursors, a node's log, keys, `status` and packs had the mistake, and each has a file in this folder.

**Tests.** The five vectors `from-backup-*`, which Go and the page both run; `TestTheStandingOfACheckpoint`; `TestANodeCannotProveAnEntryWithACertificateThatMayBeVoid`. The four void vectors and the last test fail on 0.4.0.

**Cost.** A joiner answers no client until it has passed the order.
