# Two votes on a hung governance HSM held up a gateway's trade

**Found by** an independent test of the gateway, by a model.

**How it showed.** A record, whose key was a file, waited 6.5 s.

**Cause.** If either key was outside the process, the client had two signers in all, and the two votes held both.

**Fix.** A request for a governance key outside the process waits on a goroutine of its own. These go to the key one at a time, and in order.
Only the writer key now decides how trade is signed. More signers would only have needed more votes.

**Where else.** Handshakes use one key only. The lock of package `hsm` is one for each token.

**Test.** `TestTradeDoesNotWaitForTheGovernanceKey` makes 40 such writes. On the old code trade waits over 9 s. In the tester's script it now waits 0.01 s.

**Cost.** Governance writes that come while the HSM is at work no longer gather to share its next signature.
