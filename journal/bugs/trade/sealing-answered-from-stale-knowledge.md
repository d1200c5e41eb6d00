# A client that was behind leaked numbers, approved blindly and denied saved writes

**Found by** [a test through the gateway](../../checks/sealing-on-the-web-tested.md), and by the model that built sealing, which had left three gaps open. The ten cases have four causes.

| cause | what was seen | fix |
|---|---|---|
| The rules did not judge a filed write, so only the client kept a number off the ledger. | A client of 0.5.0, a gateway within 10 s of `member seal`, and a bank after a recovery each filed a number and a customer in the clear. | Version 6 files no write that names a clear number which has not been issued, unless it is a first issue or a certificate of absence, and the issuer has no number key. The client's own check is gone. |
| One call can make several writes: a clear one, and another under each seed. The nodes' answer for one passed for the call's. | A saved issue or replacement got 409 or 422. A replacement was filed twice, and the second instruction answered for the saved write. A profile with no seeds was told that its own bill does not exist. | `seals-numbers` is "not now" for an issue. After a failure the client looks whether its form was out of date, and tries again (`isOutdated`). It files a first issue, and says "no such bill", only by the present keys. |
| `readable` covered only a write's own document. | A checker approved new bills that it could not read, so their holder got no grant. The same held for the bills of a presentation. | It covers each bill that is issued, replaced or presented. |
| The book answered without saying what it lacked. | `bill show` missed a twin, and a search left out unreadable documents in silence. | A read by number first catches the book up, if the issuer has had clear numbers or another number key. A search counts what might match. |

The four smaller points are fixed too. A successor may grant in a leaver's name, and its replacement of a leaver's bill is refused for good. A grant reads the reader's present key. The console says that a certificate's reference is public.

The tests are in `internal/lab/scenario/sealed_stale_test.go` and `trade/sealed_test.go`.

## What was weighed

- **Deny only the filings on an issuer that has a number key.** That misses the recovery, after which the issuer has none. The price of the wider rule is that `for_approval` on a document that is not yet issued gets "not now", as the write itself does.
- **Keep `seals-numbers` final,** since those bytes can never be saved. But a caller repeats a call, not bytes, and a client of 0.5.0 would tell it that a saved bill was refused.
- **Make a first issue the same under every seed.** The document key would then follow from the number secret, which only a vote can change. A stolen seed could not be shut out at once.
- **Have voters refuse a first issue under an old seed.** The label would have to name the reading key, in 33 more bytes and in both verifiers. A saved issue would still differ from its repeat, so the second attempt is needed either way. Without that rule two filings can cross within a round trip. At most one can be approved, and the answers go by that one.
- **Read the keys before every write of a profile with no seeds,** so that it never sends a sealed number to a node. That costs each clear write a round trip. It learns from its first denial instead, which reaches no ledger, and then sends no more. A refusal of a write on a version, other than a replacement, waits for no read.

One more case, a certificate after a recovery, [was fixed later](recovery-opened-sealed-bills.md).
