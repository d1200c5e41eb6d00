# A recovery dropped the zeroed end of a copied log without a word

**Found by** a model's review of [an earlier fix](log-without-its-end-passes.md). We first held that no fix could exist. A second model saw that this is true of telling such a copy from an older one, and not of the silence.

**How it showed.** The last frames of the only pooled log were zeros, and its platform counter was away. The base lacked five saved writes, and nobody had an objection.

**Cause.** A counter that was not read counted as one that agreed.

**Fix.** A disk is *unvouched* until the counter that stamped its log has been read (`pool/vouch.go`), and the plan objects to each such disk. The counter is known by the stamp and not by the node's name,
so a blank counter or one made anew vouches for nothing. A receipt does not vouch either: it shows how far the ledger got at least, and never how far at most.

**Who must overrule it.** The planner normally has copies and no counters. If every signer had to overrule the objection, `--accept-loss` would become a habit, and hide real losses.
So where the disk's owner is a named signer, the others leave it to that member, without whom there is no order. The plan names such owners by default if they have sent a new node's card.
If the owner is no signer, or no label names the node, all signers face it.

**Looked at too.** A signer's own `--node` and `--check` disks get the same objection. An export's anchor says where it ended. A pool without any disk already says that later writes become void.

**Tests.** `TestALogThatEndsInZerosAwayFromItsCounter` was the expected failure. It now also tries an owner whose counter is at hand, gone, blank or new. `TestSomeSignerFacesTheDoubtAboutEachLogsEnd` covers the other signers.

**Cost.** A member whose counter is gone needs `--accept-loss`, even if its disk is whole. A plan may name more signers than the rules demand.
