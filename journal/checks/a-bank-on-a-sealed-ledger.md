# A bank on a sealed ledger

A model that had not written the code used the commands, the SDK, the gateway, the console and the verifier page of 40db8a6f. Each ledger was founded sealed, and had four node processes on two cores. It read the client's source to choose its cases.
No write was lost or saved twice. It found one leak, two wrong answers and three smaller faults. This page does not cover their fixes.

## What broke

The worst come first.

| case | what was seen | likely cause |
|---|---|---|
| A clerk prepares the offline approval of a transfer. The recipient then replaces a stolen seed. The draft is signed and submitted 15 s later, and would last for 7 days. | Whoever had the old seed read the bill's number and its customer. The same approval, made online, showed it nothing. The manual says that others grant to the new key within 10 s. | `draftApproval` fixes the envelope, and `SubmitDraft` never compares it with the present reading keys. |
| A bank gets a bill by a transfer, and an insurer adds 70 notes. The bank's second gateway, which has all the seeds but an empty book, takes over the feed's cursor. | The feed and the list of held bills called the bank's own bill unreadable, and the cursor passed those events. After 1,010 notes `bill show` of the listed id did so too. A transfer by that id was then saved with no grant, so its recipient could not find the bill. A call by number was right. | A search for a grant ends after 64 or 1,000 events, and `lookInBook` does not catch the book up. |
| A bank that is no party types a live bill's number, with no issuer, into the console's "Look up". | "No member has issued a bill of lading with the number". With the issuer's name, it says only that the bank can read no such bill. | That sentence in `documents.ts` holds only on a clear ledger. |
| A profile that lacks its member's newest seed reads its feed. | Its own new bill came as unreadable, the command exited 0, and the cursor moved on. A search by customer stops with `old-seeds`. | The feed skips `checkReads`. |
| A search names a part of a number. | It listed an unreadable credit whose sealed id has those letters. | The book keeps that id in place of the number. |
| A command names a credit by its sealed id, as the manual advises for a twin, and gives `--original-from`. | It exited 2, since "field 20 of the MT700" is not the sealed id. The console took the same file. | The file is compared with the id as typed. |

## What held

| what was tried | what was seen |
|---|---|
| One random trade was sent to a clear and a sealed ledger, through the gateways of five members. Two of them demanded approval of everything. In two runs of 2,926 steps, the sealed side lost 43 leaders and as many gateways. | Both sides saved the same writes, with 54 honours, 12 reimbursements, 38 replacements and 69 offers. Each of 220 repeats kept its outcome, also by sealed id or in lower case. States, lists, searches and feeds agreed wherever the member could read them. Both audits passed. |
| 400 traders passed bills by number through one client for each of four members, and sent half of the transfers twice at once. Four leaders were killed, and four paused. | No call failed in 13,989 trades. Each new holder found its bill at once, and each member's search counted all of them. The slowest call took 2.4 s. |
| 64 traders issued, noted, offered, took, surrendered, replaced and transferred through two gateways for each member, and sent each write twice. Eight leaders and 24 gateways were killed. | The ledger held exactly the 9,968 writes that had receipts. A reader that moved between two gateways got the same 7,122 events as a fresh feed, and none was unreadable. |
| Eight commands failed while all nodes were paused, or before their document had come. Each printed repeat ran twice, and for five of them the document or the seed changed in between. | Fourteen were saved once. Two were refused both times, since the bill was past version 1 when it came. |
| A recovery voided issues and transfers under running gateways. The carrier took a new seed, and issued those numbers again. | The void bills left the reads and searches, both kinds of cursor were refused, and the new bills opened and moved. |
| A bank and a carrier got successors amid offers, a held bill and a paid bill's replacement. | The same writes were saved as on a clear ledger. The successor was not paid for the leaver's cargo again, with or without its seeds. |
| In the console, a bill was honoured, held, reimbursed, replaced under dual control as the leader died, and sold back to its seller. | A second presentation was refused. The verifier page gave good title for the new number, and not for the old. |
| Variants of a manifest, JSON Lines, a dossier and a file of seeds. | None was read as other terms, as far as the first differing line showed. The variants of an MT700 were not judged, since all had one number. |
| A rival's feed of all writes, its profile and the nodes' folders were searched for planted numbers, customers and references after the random trades. The other two loads had a part of that search. | None was there. |

On a sealed ledger the client itself stops a presentation or a replacement as `not-holder` or `already-paid`. The gateway then answers 400, where a clear ledger gives 422 or 424.

The console's own tests run on a ledger founded with `--clear`. Four of their files were run on a sealed one: 25 tests passed, and 13 failed. One failure led to the find in "Look up".
Most others had a member name a number that it could not read, and one counted the event of `member seal` in a feed. A test stops at its first error, so what follows that went unchecked.

## Not tried

Cut links, wiped disks, an HSM, staff sign-in, twins, an upgrade, `credit keep` outside the console's tests, and what a client asks a node. Waits were not judged, since nodes and clients shared two cores.
