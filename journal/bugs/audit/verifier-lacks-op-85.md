# The verifier page had no name for the proof of a card

**Found by** an independent test of the clients, by a model.

**How it showed.** Op 0x85 was not in its table of ops.

**Cause.** The op was added only to the Go code and the specification.

**Fix.** It is named "prove a card".

**Test.** "every governance op has a name", in web/verifier/test/payload.test.ts.

**Cost.** None.
