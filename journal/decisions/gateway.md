# The gateway

## A retry through the other gateway

The SDK and the command line read a document's version if the caller names none, and hand it back on failure. A gateway
that dies hands nothing back. The retry would read the version afresh and be another write: refused as `not-holder`
although the transfer was saved, or saved twice if the bill had come back meanwhile.

| option | why not |
|---|---|
| remember key and version in the gateway | state, which two gateways would have to share |
| store a reference beside the version | one more row for nearly every write on the ledger, to spare HTTP callers a field |
| look in the history for an equal event | cannot tell a retry from a second, intended transfer to the same party |

So the version is required, as are the Idempotency-Key and a drawing's number. These were weighed, not built.

Two smaller traps. A caller's session position is not passed to `Client.Observe`, since one wrong number would stall every
caller of the shared client; a node confirms it first. And a rule's "not now" is 424, not 503, so that an overdrawn credit
does not take a gateway out of a load balancer.

## Huma for the schemas only

Its handler (2.39) parses each body twice, once into a map to validate it, with encoding/json, which takes a name twice or in
another case; and its own errors are shaped by a global hook. So the routes are a small table of ours, bodies go through the
mirror of encoding/json/v2, and Huma turns the same Go types into schemas. The tests hold every answer to its schema.
Ids are not in paths because `..` is a valid bill number.

## Speed

`bench --gateway` at 25,000 requests/s on 7 nodes. All on one otherwise idle 32-core EPYC machine, three runs of 4 s, in the order run.

| | SDK p99, ms | gateway p99, ms | added | gateway's CPU s per million |
|---|---|---|---|---|
| first version (dd41120) | 24.0, 8.7, 7.9 | 24.4, 19.6, 21.6 | 0.5, 11.0, 13.7 | 334–341 |
| shared receipt text, fewer collections (62bbc9a) | 8.5, 7.5, 8.6 | 16.7, 10.5, 11.1 | 8.2, 2.9, 2.6 | 254–265 |
| that with GOMAXPROCS=8 | 16.0, 7.7, 8.1 | 40.3, 10.3, 10.4 | 24.3, 2.7, 2.2 | 177–202 |
| that with GOMAXPROCS=5 | 8.1, 8.1, 7.5 | 47.2, 18.6, 19.9 | 39.1, 10.5, 12.4 | 150–159 |

The first run of 62bbc9a waited 5.3 s for the host's CPUs, against 1.3 and 2.0 s in the others. The target of 3 ms is met
narrowly, and not in every run. Fewer threads save CPU, as they do for the nodes, but leave no slack, so the default stays.

The first profile put 23% in encoding the answer: encoding/json checks the output of each MarshalJSON again, for each hash and
then for the whole receipt. Keeping the text of the certificate and lineage took one answer from 52 to 1 µs. Leaving the
receipt out would have been as quick, but a write counts as saved only once its writer holds one.

Then a third of the garbage came from checksumming the 15% of requests that issue a bill. With jsontext in place of
gowebpki/jcs and encoding/json's tokens, the sample bill takes 26 µs and 6 KB, from 67 µs and 26 KB (0f5a7da). The two agreed
through 2.8 million fuzzed inputs. The table is from before that change.

On a machine with twice as many runnable threads as cores, the gateway added 40 to 110 ms to p99 whatever its thread count,
while the SDK's p99 stayed near 12 ms. The likely cause is the extra wake-ups in two processes; it was not traced.

## Everything else, on 5,000 and 5 million entries

Three nodes on a busy machine, one call at a time; medians of at least 9 calls, or 3 of a command; the last four rows once. In ms:

| | 5,000 | 5 million |
|---|---|---|
| each of the 24 events; propose, vote, withdraw | 2.3–4.1 | 2.3–4.5 |
| show, history, check, proofs, status, roster, proposals | 0.3–2.1 | 0.4–2.7 |
| a list of 100; of 1,000 | 1.3–2.0; 5.9 | 2.3–3.1; 7.4 |
| a feed page of 100; of 1,000 | 3.0; 12 | 3.6; 14 |
| a feed page that finds nothing | 4.5 | 253, by its time limit |
| proposals, with 500 open | | 18 |
| 17 commands that read, write or verify | 14–23 | 15–31 |
| `feed` from 0 | 22 | 3,100 |
| `export` | 38 | 5,000 |
| `audit` | 99 | 14,600 |
| `down` | 1,060 | 5,180 |

The worst is a member's feed from the start. It has no index, and passes about 2 million entries a second, so a year's ledger
would take a quarter of an hour. The second of `down` is the leader waiting to pass the lead to nodes that have gone. The five
seconds are the grace before a kill; two further tries did not show that again.

## The console

It has four pages, so it has no framework: 18 KB of script. Looking at the screenshots found what the tests had not: a tab cut
off at 360 px, and a legend that wrapped and pushed one chart below the other. The first browser run failed throughout because the
test's binary had been built before the pages that it embeds.

## Corner cases of requests

- An unknown or repeated field is refused. So are two different values of one header.
- An empty text is refused, since it may be a variable that was not set. Only `after`, `cursor`, `node`, `note` and `value` may be empty.
- A `null` is refused at any depth, so that no amount, version or control goes unchecked. At the top of a body it is allowed where it means "none": for a party other than `for`, and in `file`, `note`, `node`, `add` and `revoke`.
- Amounts are text, such as `"74115.50"`. In answers, times are Unix milliseconds, and caps and shares are billionths of a credit's original amount.
- Except in the feed, a page that has a `next` has more after it.

A file is `{"base64": "…"}`, or `{"json": …}` with a JSON document in place. The gateway hashes either as it was sent,
and passes on only the [commitment](../../docs/documents.md). Prefer base64 if your own JSON library might round a number.
If you add its `"name"`, a write is refused for a `*.json` that is not JSON.
An issue needs a `number`, and an `endorsee` or `"blank": true`, unless its file is a DCSA transport document that [states its number and names the member](../../docs/documents.md).

A successor adds `"for": "LEAVER"` to any event of a bill or credit. An answer, a history and the feed say `"late": true` of each event
of a drawing that was presented late. If the gateway cannot find that out for a presentation that is saved, it answers 504, and the repeat tells.

A write that does not need the key ignores one.

Only these need no token, and they show nothing of the ledger: the console's and the verifier's pages, the console's `/sign-in`, the OpenAPI documents,
`/healthz` (the process is up) and `/readyz` (a linearizable read works and, unless it is an auditor's gateway, the leader commits, the key signs and the [log of writes](../../docs/controls.md) works).

It listens on loopback. Any other `--listen` needs `--tls-cert` and `--tls-key`, or `--behind-proxy`. It takes up a renewed certificate by itself. If that cannot be loaded, it keeps the old one, and says so in its log and in `tidewater_gateway_certificate_stuck`.

It answers to `localhost` and IP addresses. Add a DNS name with `--host`. `/healthz` and `/readyz` answer to any name.
