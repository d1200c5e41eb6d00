# Keys in an HSM, dual control, offers and dossiers, tested from outside

This check was made apart from the work on the code. It began with the manual alone, and used real node processes, real gateways and SoftHSM. The machine has 32 threads, and its load average was 22 to 152.

## What was found

| finding | outcome |
|---|---|
| A dossier [passed a forgery that held the true document](../bugs/trade/dossier-passes-wrapped-forgery.md). | Fixed in both verifiers. |
| A checker was not shown a credit's nominated, advising or confirming bank, nor that a record is shared. So a clerk could name a bank that may honour, and `approve --file` passed it. | The description of a write names them. |
| The lone certification of a delivered bill, sent in a dossier's place, made the tutorial's `verify --ref --max-age` exit 0. Its text did give the state. | `verify --bill` demands the dossier of one bill, and the page no longer shows such a receipt in green. The default stays, since the dossier of any other bill would still pass a script that names none. |
| The tutorial demanded approval of `bill.transfer` only. One key could still endorse the bill to an accomplice by name, or surrender it for paper. | The manual demands all three events, and says why. |
| `key adopt` with no governance key said that the profile votes with a key that had been revoked. | It says that there is none, and what to do if the key is put back. |
| The manual did not say that an offer without `--endorse` can strand the title, that a renewal is a signature, that an offline rotation pauses a limited profile, that a key from a vote only reads, or that a pulled token can give "unknown". | It does now. |

These remain. The instruction of a revoked key is still listed as waiting, and only an approval says that it needs renewal. `bench --gateway` counts the 503 of a pulled token as unknown.
A dossier that a recovery has made void is valid for a reader who lacks the order, as a receipt is (`void-receipt-without-order`).

## What held

| tried | result |
|---|---|
| The tutorial, from the issue to the delivery, with a gateway and an HSM token | Every step did what the page says. |
| A clerk's endorsement with a transfer, its offer, and its own change of controls or keys; 17 requests beyond a named token's rights or its key's | None moved a bill or changed a control. |
| An offline `key rotate` under controls while a transfer waited, with an approval by the clerk after each draft | No approval was saved until the clerk had renewed the instruction and the checker's key in the HSM approved it. |
| 40 dossiers packed around a change of nodes; 3 spliced across that change, and 3 across a recovery that lost a transfer | No false holder was valid. The command and the page's library agreed wherever both were asked. |
| 44 ways to save each of a dossier, two drafts and a named token's file | Each gave the same result, or an error. A misspelt event in a token's file is listed as it is. |
| The tests of the HSM, with the module's path pointing nowhere and no working `softhsm2-util` | They are skipped, and so is the whole tutorial. |
| The Go of 0.3.0's manual, with its calls that change keys, built on this SDK | It compiles, and works with nodes of 0.3.0 and 0.4.0. It needs today's sample bills, since the old ones lack fields that DCSA requires. The changelog says so. |

## A record of a gateway's callers under faults

There were 12 voters on 16 threads, and all five writer keys were in one HSM token. For 30 s, 32 callers each issued a bill, filed an offer against payment, had it approved and taken, and filed `paid`.
Each offer's approval raced an attempt under the gateway's own key, and either a cancellation or a second checker. Each approval of `paid` raced a retraction and a decline. Two offers in five
lasted 400 ms, and their approval of `paid` was aimed at the lapse. For about the first 20 s, `bench --gateway` added 10,000 writes a second, half of that time through the seller's gateway.

The token was pulled twice for 1 s. Three leaders were killed, one of them while the token was out, and one was stopped for 2 s. The signing programs were killed, and later stopped while a second clerk's key was revoked.
Then the gateway was killed and started again. At the end, every request with a final answer was sent again, except under the revoked key. The record was held to these promises, against the audited ledger:

- Each 200 is in the ledger at its position, with the keys that it names, and its receipt verifies. No 409 or 422 is saved, and a final answer stands at its repeat.
- No 424 was saved before its position, and no write is saved whose only tries could not be signed.
- Each offer and each `paid` has two keys and a line in the log of writes. Its instruction was waiting, and the key that filed it was live.
- No `take` or `paid` is dated after its offer's last moment, and no retraction or decline before the lapse.

| run | load average | requests | saved `paid` | within 10 ms of the lapse | broken promises | worst wait |
|---|---|---|---|---|---|---|
| 1 | 67 to 100 | 23,065 | 662 | 14 events | 0 | 0.48 s |
| 2, after all fixes | 44 to 64 | 34,892 | 1,104 | 145 events, with 10 `paid` in the last millisecond | 0 | 0.42 s |

A request under the revoked key took up to 2.3 s to get its "not now". The checker found each of three false entries that were put into a copy of the first run's feed.

## Is `lab/faults/rivals` strict?

Fifteen bugs were planted in the rules, one at a time, with one run each. The test caught eleven:

- `paid` or `take` allowed after the lapse, or never allowed;
- a lock that ends 10 ms early, or that a presentation ignores;
- a decline after the take, and `paid` before it;
- the approval of a cancelled instruction, an approval that does not end its instruction, and a demand that is ignored.

So the driver does exercise `paid`, which won 4 to 6 of 54 races. The test missed four bugs, and now catches each. Its races, their timing and its seed are unchanged.

| bug | why it passed | what was added |
|---|---|---|
| A seller retracts an offer against payment. | A lawful rival won first. | A last race of only the forbidden events. |
| One side unwinds alone. | Only the holder was checked afterwards. | A check of the offer. |
| `take` and `paid` are refused as lapsed a second early. | Another rival won after the lapse. | A check of the ledger time at each such refusal. |
| The nodes let a key approve what it has filed. | The SDK refuses that by itself. | The same approval as a plain write. |

The check of refusals failed on sound code as it was first written. `paid` for an offer that nobody has taken is refused for good at any time, and the leader names the lapse by its own clock.
So the check covers only the events that the offer allows.
