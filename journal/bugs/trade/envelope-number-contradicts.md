# A document in an envelope was issued under a number that contradicts it

**Found by** an independent test of the clients, by a model. It was a lead.

**How it showed.** `{"data": {"transportDocumentReference": "A1"}}` passed as bill B2.

**Cause.** The reference was read only at the top, and in an issuance request.

**Fix.** In JSON with no number of its own, every such reference, at any depth, must be the given number.

**Test.** `TestANumberMustAgreeWithTheDocumentInAnEnvelope`.

**Cost.** One more pass over such JSON. A file that cites another bill under that field's name needs a `transportDocumentReference` at its top. Checksums are as before.
