# The order of an envelope's keys decided a bill's terms

**Found by** an independent test of the clients, by a model. It was a lead.

**How it showed.** Two files with one checksum, each with `data` and `credentialSubject`, gave a straight bill and one to order.

**Cause.** Both names filled one field, so the last won.

**Fix.** Both are read. If both give terms and those differ, the file cannot be issued, and the error says why.

**Test.** `TestBothBodiesOfAnEnvelopeAreRead`. **Cost.** None.
