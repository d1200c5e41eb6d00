# Staff sign-in, used as a bank would

A model that had not written the code checked [the manual's](../../docs/sign-in.md) promises with real nodes, up to four gateways, and Chromium.
The provider was the browser tests' oidc-provider on loopback. Only the cases that found something were kept as tests.

## Finds, all fixed

- [A filer could approve](../bugs/back-office/filer-approves-own-write.md) after a renewal under an id with white space around it, and at a gateway with another salt secret.
- A gateway started with an issuer that had a query or the discovery document's path, and with `person_claim` set to the groups' claim. It now refuses those.

## What held

| promise | cases |
|---|---|
| Groups give only their rights. | One who governs could neither write nor approve. A checker could neither write nor renew. A clerk of bills could not write a credit or vote. |
| The log names the person. | Filings, and writes and approvals that a group's limits stopped. |
| The filer cannot approve, at a second gateway. | `for_approval`, a note by reference, an id in lower case, version 0, the preview, and a successor's transfer. A colleague then approved the pledge and the transfer. |
| The same after a recovery. | Three of four nodes were destroyed. The filer got 403 at a running and at a restarted gateway, and a colleague approved. Each group's profile needs `recover install` too; until then its staff get 503. |
| The same under faults. | After the fixes, the author's tests passed: repeats, a sealed bill, and 60 transfers while the leader and a gateway are killed. |

When four people sent one write at once, two were marked. The other two were not, as those who only repeat a filing are not, so the preview let them approve.
Batches and drafts have no route at a gateway. They take a profile, whose holder the manual counts as a second person.

## What remains

- Some settings can be wrong and still start, since they can also be right: an issuer with a final slash, one key for both groups, and a group that governs at a gateway without `--governance`.
- From reading the code: a provider that gives a person another `sub` in access tokens than in ID tokens makes two people of one, if `audience` is set and that person can get such a token. The gateway cannot see that. The manual now says so.
- Not tried: an HSM, an HTTPS provider, a lost range that holds a mark, pauses and partitions, and timing.
