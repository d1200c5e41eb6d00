# Updating a dossier destroyed the proof of a void transfer

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** A recovery made a transfer void. The buyer ran the manual's `bill dossier --from dossier.json --out dossier.json`, and its only receipt of that transfer was gone.

**Cause.** A dossier could replace any other of the same document. The proofs were never compared.

**Fix.** `storeDossier` reads the old file again under the output's lock. The new dossier must begin with the same entries, and the nodes must prove that its checkpoints extend the old ones.
Otherwise the old dossier is first stored beside the new one, and the command says so. A proof that cannot be fetched counts as none. That also covers the other side of a fork, and a reused reference, which packs an earlier history.

Every update drops the old certification, which may be a holder's proof of what it held when. That is kept too, as a receipt. Keeping the whole dossier each time would copy a document of up to 64 MiB for every reference.

**Elsewhere.** Receipt files and anchors already demand such a proof, and any other `--out` refuses to replace a dossier. The gateway and the console write no files.

**Test.** `TestAVoidDossierIsKeptAndStaysVoid`, with a real recovery, seen to fail with the command of 0.4.0.

**Cost.** An update in place asks for a consistency proof, and leaves a small file for each earlier certification.
