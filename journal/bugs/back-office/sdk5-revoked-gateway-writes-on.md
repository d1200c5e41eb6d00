# A gateway whose key was revoked still moved bills

**Found by** an independent test of the gateway, by a model.

**How it showed.** Its reads got 403, so it looked stopped. A token with a profile of its own still got 200 for a transfer.

**Cause.** Such a token's client connects under its own key, and nothing asked after the gateway's.

**Fix.** Before such a token's write, preview or steps, the gateway reads the roster linearizably, and goes on only if its own key is live. It does so once the body has arrived, so a slow upload cannot carry a write past the revocation. If the roster cannot be read, nothing is sent. The answer is "not now", since another gateway may save the same write.

Watching whether the gateway's own connections are turned away would cost nothing, but a node that lags would hide the revocation. Whoever has taken over the gateway's machine has the other profiles' files too, and those keys must be revoked as well.

**Test.** `TestGateway/revoked_gateway_stops`. It was seen to fail on the old code.

**Cost.** Each write of a token that has a profile waits for one more linearizable read.
