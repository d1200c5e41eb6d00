# The fixes to wrapped documents and vouching, tested briefly

This is an independent test, by a model, of commit 5c727b6c, on real processes. It had no record under load and faults.

## What ran

The six `cli7` scripts hold. So do the `ops7` scripts for blame, vouching, lost hashes and replaced orders.
Four manifests with bad file names issued nothing. An old disk was still refused at a second try, after a start of its node.
The changes to read-only sessions and hung profiles were only read, in part. The two changes to buckets were neither read nor run.

The replacement scripts for a hung `credential_process` and a void pack are as strict as their originals, by a comparison of their text.
Their verdicts, waits and loads are the same. One sets its environment in another way, and the other waits for the full pack and not for any pack.

## Finds

Each control holds.

1. `doc7-issued-file-fails-own-receipt` (medium). A DCSA request with one more field, even "holder", is issued with no warning, but that very file then fails verify, bill show --file and instruction approve --file (exit 1). It is a regression: 485f48ad passes. It breaks the promise that a receipt verifies with its file. The issue goes by `Request`, and the checks by `PlainRequest`. The journal admits this cost for checks, but the issue gives no warning.
2. `doc7-forgery-in-request-field` (low to medium). A forged bill under eBLVisualisationByCarrier, with the true one as "document", gets "Good title: FILE is the live document" from bill show, without the caveat that verify prints. 485f48ad had it too. `PlainRequest` looks only at the names of fields. The manual says that the rest of a request is not proved, but the answer calls the whole file the live document.

## Leads

None of these was run.

- Cargo beside a complete DCSA `document` still seems to go uncommitted, with no warning.
- The gateway, the console and approvals may share the second find.
- A profile that is read-only for one program, and writable for the next, may still go backward. The known issue names only full or hung disks.
