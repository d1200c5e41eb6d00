# An offer's defaults sold a bill without its title

**Found by** an independent test of 0.4.0 on real nodes, by a model. The manual had warned of it.

**Symptom.** A bank offered a bill to its own order against payment, with no `--endorse`. The buyer paid, and could not surrender the bill. The seller could no longer endorse it.

**Cause.** An offer passes only possession by default, and neither side was told.

**Fix.** The SDK stops an offer, and a take, after which the recipient would hold a bill that is due to another party. Each side goes on only by saying "possession only". The buyer's check also guards it against a seller with an older client.
The check is of the very version that the write builds on, so the bill cannot change in between. A repeat of a saved offer or take gets its receipt.

**Not chosen.** Endorsing by default would give a title away unasked. A rule of `apply` would need a new field in two events, and passing mere possession is lawful: a collecting bank does it.

**Elsewhere.** `bill transfer` and `credit present` also move a bill without its title. A transfer says nothing else, and is no sale. Whether a presented bill is to the right order is for the credit's terms, which the ledger cannot read; the console's preview shows the title before an honour.

**Tests.** `TestNeitherSideLeavesATitleBehindUnasked` (seen to fail on 0.4.0), the gateway's `offers`, and "neither side of an offer leaves the title behind unasked" in a browser.

**Cost.** Such offers and takes need the new flag. An offer that names its version, and does not endorse, now reads the bill first.
