# One command asked its HSM for 30 signatures

**Found by** an independent test with a mock of a slow device, by a model.

**How it showed.** With 12 voters and 114 ms for a signature, a write took 3.5 s. At 250 ms none was saved.

**Cause.** The client dials all nodes at once. The HSM signed a certificate and a handshake for each, and the write waited behind them all.

**Fix.** No node checks a certificate's signature, since the handshake proves the key. So a fixed key in memory signs every certificate.
Handshakes take turns at the HSM, so a request waits behind one at most, and those that are still waiting at `Close` ask for nothing.
The wait for the key no longer counts as distance to the node. The turn covers only the signature, or a silent node would hold up the others.

**Where else.** Detours make handshakes too, and take the same turns.

**Test.** `TestAFirstWriteWaitsForFewSignatures` counts 27 on the old code. The tester's script now counts 5 signatures and 0.6 to 0.8 s, or 6 and 1.6 s at 250 ms.

**Cost.** An HSM that signs several things at once now makes a client's handshakes one after another. A program that stays open still needs one for each node.
