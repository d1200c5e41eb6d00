# A gateway whose key was revoked still gave out salts

**Found by** an independent test of the fixes to the gateway and the console, by a model.

**How it showed.** After the revocation, `/v1/proofs/salted` answered a token that had a profile of its own.

**Cause.** The [earlier fix](sdk5-revoked-gateway-writes-on.md) left it to each handler to call `checkOwnKey`, and this one did not.

**Fix.** No handler calls it. `newRoute`, which makes every route, checks between reading the body and running the handler. No handler fetches a token's client either: a route declares that it needs one.

**Elsewhere.** `/v1/status/about` uses the token's profile too. It is not checked, since it shows nothing of the ledger, and signing in must work while no node answers. A write that has passed the check, and then waits for a leader or an HSM, can still be saved after the revocation.

**Test.** `TestGateway/revoked_gateway_stops`. It was seen to fail on the old code.

**Cost.** One read of the roster for each such salt. In the log of writes, a write that is refused for this reason no longer names its document.
