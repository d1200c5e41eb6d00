# A dossier passed a forgery that held the true document

A holder took its true dossier and changed the goods in the document. It renamed `transportDocumentReference` to `TransportDocumentReference`, which many JSON readers take for the same field, and put the
true bill under `document`. `verify --ref` said "Valid: this was the live document" with a note on issuance requests, and `--extract` wrote the forgery. The page had the same rule.
With the true dossier and the forgery as `--file`, there was not even the note. No release had dossiers.

A bill that is issued from a DCSA issuance request commits to the transport document inside, so a receipt also verifies with any request that holds that document. Dossiers used the same comparison,
although they call their file the live document, and hand it on.

A louder note would not have reached a script. Extracting only the inner part would have left the forgery in the file for any other reader. So the packer now takes the transport document out of a request,
and both verifiers demand that the issue commits to the whole of a dossier's document. The finding has one field less.
