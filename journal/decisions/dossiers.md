# One file that travels

The next holder of a bill got neither its document nor its salt. An outsider needed three files and two commands to learn who held it, and had to compare the results by eye. Worse, `verify` of a fresh
certification with `--file` exited 0 for a document that was void, as long as its number had not been issued again. It said "void" only in its text.

## What proves that a history is whole

| option | | |
|---|---|---|
| A proof of the bill's row, which lists its events | The state's digest is a sum, and has no proofs of single rows. | no |
| A hash of the history in each certification | It needs a new rule and a larger row, and does nothing for old bills. | no |
| The versions that events already name | Every change of a bill uses up one version, also a credit's `present`, `honour` and `withdraw`. So a gap shows, and a certification's version closes the end. | **chosen** |

Notes use up no version, so nobody could prove that all of them are there. Any insurer can also add them without limit. A dossier leaves them out.

## Who held it when

The Go verifier has no table of its own. `Bill.Follow` runs the functions that `apply` runs, without those that need a roster or a credit. Every test of `trade` that saves a write, including the search
of all sequences, now also checks that `Follow` reaches the same claim. A full replay through `Apply` was the other choice, but it needs the credit's whole history and the roster of each moment.

The page shares no code with Go by design. It follows only the holder and the state, and refuses an event that it cannot read. A test holds both to one verdict after each kind of event, and on 22 dossiers, most of them forged.

## The verdict

- A certification is of a number. If it has another commitment at a later version, the document in hand is void, even though its own history has been cut off before the surrender.
- A dossier with no certification exits 0, and says what it cannot prove. Refusing it would give no safety, since a forger would keep an old certification instead. Only `--ref` or `--max-age` does, and either demands a certification.
- `--ref` takes only a certification's reference. Any member can put a terminal's nonce on a record or a note, whose receipt would otherwise pass.
- `--max-age` also refuses a time that is ahead. A certification from a ledger whose time had run ahead would otherwise stay fresh until the clocks caught up.

## The file

It is JSON with the document in base64, and no zip, because both verifiers already have a strict reader for that, and an archive brings names, paths and bombs. It carries no file name, since nothing would prove one.
The receipts share one lineage, which can be megabytes. They do not share a certificate, since a node proves an entry only under its newest.

## Finer points

Packing loses no proof. An earlier certification is kept beside the file, as the receipt `NAME.at-POSITION.json`. The whole earlier dossier is kept under such a name if the new one is not proved to continue it, as after a recovery.

A history that is too long, or partly lost, is found out before a certification is saved. An error after that names the certification's position. Of an issuance request, a dossier holds only the transport document, since nothing proves the rest.

`--max-age` takes the certification's date, or its signer's clock if that is far earlier. A certification is of a bill's number, and an amended bill keeps its number, which is why a fresh one cannot vouch for a void document.
