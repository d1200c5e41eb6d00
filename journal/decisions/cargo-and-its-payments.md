# Reimbursement, replacement and return

Used as a bank would use it, 0.5.0 let an issuer [reimburse for a bill that had gone](../bugs/trade/reimbursed-for-a-gone-bill.md), and a credit
[pay twice for one cargo](../bugs/trade/paid-again-under-new-numbers.md). A bill that went to the wrong party could only be given back by that party's own transfer, and a wrong named endorsement not at all.

## Three older events keep their ops

A dossier does not say which version of the rules saved an entry, so an entry's bytes must show its effect. `honour`, `reimburse` and `accept` needed new forms.

| option | verdict |
|---|---|
| New ops, and refuse the old | The first plan. Every program that compares an event's op with `trade.OpHonour` would miss half of the honours in its feed, silently. Each such event would also need two rows, one command and one name for dual control. |
| New ops on the wire, and one op after parsing | `Write.Op` and `Event.Op` would differ, which is one more thing to get wrong. |
| **The same op, and a marked addition** | A successor's name and an approval were added in this way before. A release that lacks the addition calls the write malformed, and not "not now", so a client sends it only once version 6 is in force. |

The old form stays valid wherever its effect is the same: the issuer's own honour, one with no bills, and any acceptance. So the load generator's writes did not change.

The filing of an instruction parses the write inside it. Had version 5 filed a new form, a node of 0.5.0 would have stopped at that entry. So a filing needs the version of its write.

## A reimbursement says what it gets

The first plan let a reimbursement after `keep` be saved and move nothing. But a client fills in the bills, so the issuer's plain call would succeed for a bill that had gone: the first bug again.
A check in the client would leave a gap for a write that waits for approval. So the rules refuse it, unless the write says "without bills".

The bills' versions can change while the write travels, when the confirmer reimburses just before the issuer. The client then fills the write in again, until its bytes stay the same.
So one call can have three forms. Our first guard tied only two of them to a filing, and a confirmer's cancelled reimbursement was saved by one key once the issuer had taken the bills. Now all three count as filed.
Filling in again also [hid whom the issuer owed](../bugs/trade/nominated-bank-repaid-twice.md), so an issuer that is overtaken is now refused, until it says that it repays the confirmer.

Fourteen days stands for the five banking days of UCP 600, since the ledger knows no calendar. A bank that a succession has made one with the issuer may keep at once, as nobody could answer it.

## Replacement

The write builds on the version of its first old bill, so it needs no reference. A replaced bill never changes again, so a rerun can work out the same bytes, and get the salts back.

The rules demand one party, customer included, for all old and new bills. The first plan compared only members, and left customers to the carrier's client. While customers are in the clear the rule costs nothing, and a reissue has it too.
The write does not restate the payments, which the voters copy: 99 bills with 64 payments each would not fit in an entry.

We could not make the rules stop a plain issue for paid cargo:

| option | verdict |
|---|---|
| Bar new issues to a party while it has a void, paid bill | One more row to read in every issue, and it would bar other cargo. |
| Refuse to make a paid bill void | It ends the usual amendment under the same number, which is safe. |
| **The client asks for `--keeps-number`** | It stops the honest mistake. A dishonest carrier can issue a second bill at any time anyway. |

A bill that was paid for under version 1 has no payment in its row, so the leader does not let it be replaced.

The worst replacement copies 11 KB of payments into each of 99 new rows, from an entry of 5 KB. A test holds its work to a request's turn, but nothing bounds the rows that a carrier makes over time.

## Return

Rules cannot read old entries, so the row remembers what a return would restore, until its next version. That adds 1 byte to a new bill's row, and the last holder and 1 byte to a transferred one's: 8 bytes for `bank1`.
A row of its own would have doubled a transfer's writes. The price is that clients of 0.5.0 cannot decode such rows, and must be upgraded before the vote.

## Room for sealed documents

An honour already names a payee for each bill. Each new bill of a replacement has a byte of flags with seven to spare, for a label. A payload's marked parts are 4, then 2, then 3, so an envelope can follow under a new mark.

## How it is tested

The exhaustive explorer drops versions from its states, and a forwarded bill's version is part of its drawing's. So it stays on version 5. `TestNoCargoIsPaidForTwiceOrLostToItsBank` plays random trades
under version 6 in its place, follows each cargo by itself, and retries old refusals. The fault suite's judge has its own copy of the new rules.
