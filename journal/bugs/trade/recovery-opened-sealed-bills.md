# A recovery let rivals read a number, or its next issue

**Found by** [two](sealing-answered-from-stale-knowledge.md) [earlier](sealed-repeat-had-no-reference.md) tests of sealing, by models. Both cases stayed open for a time. Both fixes are in the client, and the rules are unchanged.

## The void holder could read the next issue

**Cause.** A document's key followed from the issuer's seed and the id. A recovery voids an issue, but its holder keeps the key, and the next issue of that number got the same one. The manual asked the issuer for a new seed, and nothing enforced that.

**Fix.** The key also follows from the fingerprint of the newest recovery order. Every client of the new nodes has that order, so there is nothing to do and nothing to forget. An issuer, its auditor and its successor try each seed with each order.

An issue that is sealed before its client has the order can still be waiting when the order comes. The client takes such a write back before it connects to the new nodes, and seals it again.

| option | why not |
|---|---|
| Refuse to issue under a seed from before the order. | Every issuer stops until somebody fetches the governance key, which may be offline, and copies the new seed to each profile, auditor and checker. It also needs a way to date a seed that a wrong clock cannot fool. |
| Have the client draw that seed itself. | A gateway has no governance key, and a member's profiles would each draw another. |
| Put the order into the id too. | A kept number could then be issued twice. |

**A wrong guess.** The key was first left alone, since one that depends on the recovery makes the repeat of a kept issue a different write. But a new seed does the same, and the client already copes with that: it meets a conflict, reads the first label, and repeats the saved form. A filed issue is found in the same way.

**What it does not hide.** The void holder still knows which id its number has. A document that the base keeps has its key for good, also if it is only filed, and so a void grant of that key cannot be taken back.

## A certificate showed a void bill's number

**Cause.** A certificate that a bill was never issued puts its number on the ledger. The rules refuse one if the issuer has a number key. A recovery can void that key together with the bills, and the issuer then looks like one that has never sealed.

**Fix.** A client that has a recovery order neither saves nor files such a certificate for a clear number, unless the caller gives `--even-if-unreadable`. Repeats, bills that exist and sealed ids are as before.

| option | why not |
|---|---|
| Have the profile remember who has sealed. | A new profile, or that of an insurer which was only told the number, would still leak. |
| Never certify an absence. | Release 0.5.0 documents it, and it is safe on a ledger that has had no recovery. |
| Hold back only once version 6 is in force. | The recovery may have voided that vote too. |

The price is that a program which certifies absences on a recovered ledger needs the flag. A typed number can still [reach one node](../../../docs/threats.md#what-others-can-see) in a read, as on any ledger that was not founded sealed.

## Tests

Both are in `internal/lab/scenario/sealed_recovery_test.go`, on real nodes. Before the fix, the void holder's key opened all six next issues in `TestAVoidHolderCannotReadTheNextIssue`: by command, in bulk, through the gateway, by an approved replacement, of a credit, and one that waited through the recovery.
