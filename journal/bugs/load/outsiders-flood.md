# Outsiders can fill a node's link, or keep it busy with handshakes (open)

**Found by** the project's own [review](../../checks/review.md), by a model.

**How it shows.** A node made 300 handshakes of 300 with one unknown key, one after the other, in 0.9 s. Nothing bounds their rate. The effect on members' writes was not measured.

**Cause.** TLS 1.3 has the node do its key exchange and sign before the caller shows a key. Packets fill a link before the node sees them at all.

**Why it stays.** No program on the node can keep its link free. A limit on handshakes could go only by address. One for all would let an outsider use up the members' share, and one for each address would let it shut out a member behind the same proxy or NAT,
at far less cost than a flood. It would also slow the clients that all dial again after an outage, and would not stop many addresses. So none was tried. It takes a firewall that lets in only members and auditors.

**Test.** `TestAnOutsiderGetsOnlySoManyHandshakes` expects `outsiders-flood` to fail. The full link has no test, since no code of the node has a part in it.
