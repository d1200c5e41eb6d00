# A demand for a fresh proof passed the proof of anything

**Found by** an independent test of 0.4.0 on real nodes, by a model.

**Symptom.** `verify --ref NONCE --max-age 5m` exited 0 for the certification that a bill was delivered, for another bill's dossier, and for the certification that a number was never issued.

**Cause.** The sender chooses the file, and nothing made the reader say which bill it meant. An earlier check had found this, and the answer then was an optional `--bill` and a warning.

**Fix.** A demand for a fresh certification that names no bill is a wrong call, in the command, the SDK and the page. A lone certification gets [the same verdict as a dossier](lead4-old-dossier-exits-0.md), where the tests and the cost are too.
With `--bill`, a plain receipt still exits 1.
