# Who gets a bill, and what a request may cost

## Who gets a bill

The command, the bulk reader and the gateway each built an issue by themselves, and none read whom the document names. So a straight
bill went to bearer, and a bulk line's own `holder` was dropped. The terms are now settled once, in `NewBill.Complete`.

| how to tell which member a document names | |
|---|---|
| match `partyName` to a member's name | No. Two firms can share a name, and a wrong guess gives away title. |
| a table of codes in each profile | No. Two clients of one member could turn one document into two writes. |
| a DCSA identifying code of the list `Tidewater` | Chosen. It is in the document, so every client reads the same. Without one the caller must say. |

- New refusals are in `Document.Unfit`, and not in parsing. A file that has no checksum cannot be verified, and a receipt must verify for ever.
- A straight bill with no consignee is a bearer bill under another name, so it needs `--blank` too. A PDF is not read, and stays blank by default.
- A number in a bulk source belongs to its first line even if that line is at fault. At first only sound lines claimed one. Then mending
  line 1 and running again would call line 2 refused, though the first run had saved it.
- Litter is skipped, but lists and copies are refused. Skipping `A1 (1).pdf` could hide a real bill. A list of allowed extensions would
  have refused formats that we don't know.
- An issuance request commits to the document inside. Changing `Checksum` itself would have broken every receipt and note that commits to a whole
  request. So `Match` tries both. An issue from a request costs one read, to find a bill that was committed whole.

## Memory

A 58 MB document of 5 million keys took 2.2 GB and 25 s. Three things each kept a record of every key: the decoder's check for repeats,
in the gateway and again in `document`; the canonicalizer; and the map from which two DCSA fields were read.

A limit on keys would have been ten lines. But documents that are already on ledgers would have lost their checksum, and a limit for each object
does not bound 200 nested ones. So `internal/canonical` sorts offsets, and writes the form straight into the hash. Two libraries are its twins in tests.

Peak resident memory, with a gateway on 4 cores of a busy machine and 3 nodes. One run each. The peak includes what earlier rows left.

| requests | answers | gateway | largest node |
|---|---|---|---|
| one 64 MiB object of 6 million keys out of order | 200 in 11 s | 600 MiB | 60 MiB |
| ten of them, in base64 | two 200, eight 503 at once | 1,221 MiB | |
| 640 MiB, with and without a length | 413 within 0.1 s | | |
| 2,000 documents of 1 MiB | 192 saved, the rest 503 within 3.3 s | 1,385 MiB | |
| 16,384 records of 64,000 bytes | 2,586 saved, the rest 503 within 0.9 s | 1,388 MiB | 841 MiB |
| 640 pages of a large record's history | 64 served, the rest 503 at once | 1,214 MiB; 5,480 before the bounds below | 893 MiB |
| 2,560 stalled feed streams | 256 served | 1,343 MiB | 679 MiB |

The wrong guess was that documents were the only large thing.

- 16,384 bodies of 128 KiB are 2 GiB, so small bodies have a budget too.
- A history of 100 large records is 17 MB of JSON, and 64 could be in flight. Now 8 are gathered at once, and a page ends at 512 KiB of values.
- The collector let the heap treble. The gateway now gives it a limit of 1.5 GiB.
- 16,384 fetches of large receipts waited 11 s and cost the connection to the node. They now have a limit of 1,024.

## Proxies

The console failed behind a proxy that changes `Host`, since `Origin` was compared with it. Trusting `X-Forwarded-Host` would need a list of
trusted proxies. `Sec-Fetch-Site` needs none, and no page can set it. `Origin` now decides only where a browser sends no such header.
