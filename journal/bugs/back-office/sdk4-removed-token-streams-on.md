# A removed token went on reading the ledger through its open stream

**Found by** an independent test of the gateway, by a model.

**How it showed.** A vendor's token was removed, and its new requests got 401. Its open stream still gave every write, until the gateway was restarted.

**Cause.** A request's token was looked at once, when its headers arrived.

**Fix.** The token is looked at again wherever time can have passed: before each event of a stream, once a second in a quiet stream, before the answer to any read, and before a write is signed.

**The same mistake elsewhere.** The find named only the stream. A feed that waits could also answer with what was written after the removal. A write whose body arrives slowly
could be completed up to a minute after it, and be saved. Both are closed. The answer to a write that has left is never withheld, since its caller must learn the outcome.

**Test.** `TestGateway/removed_token_stops`, which fails on 0.4.0.

**Cost.** A look into a map for each event. The file is still read once a second for each token in use.
