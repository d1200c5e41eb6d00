# Sealing through the gateway and the console, used as a bank would

A model that had not written the code used the gateway, the console in Chromium, the verifier page and the commands of a2e02b23, on three or four node processes on one machine.
It read the client's source to choose its cases. No saved write was lost. It found two leaks, one approval that should have been stopped, and four wrong answers. It does not cover [their fixes](../bugs/trade/sealing-answered-from-stale-knowledge.md).

## What broke

All but the third need one of a member's programs to be behind in its seeds, or in what it knows of the member's keys.

| case | what was seen | likely cause |
|---|---|---|
| A carrier takes a new seed, and files a replacement. Its checker lacks that seed. | The checker approved new bills that it could not read, with no flag and no warning. The write had no grant, so the holder could neither read its new bill nor find it by number. | `View.Event` leaves the new bills out of `readable`. |
| A member that only read begins to seal. Within 10 s, a running gateway files an issue with `for_approval`. | A rival read the number and the customer in its feed of all writes. | `resolveIssue` trusts a roster of that age, and only a profile with no seeds checks what it files. |
| A recovery voids a carrier's `member seal`. A bank repeats a transfer that it had filed on one of the void bills. | A rival read the number and the customer in the same way. | A number that does not exist passes for a clear one. |
| A saved issue is repeated at another of the member's gateways. | With no seeds there, it got 422 `seals-numbers`, and a replacement by sealed id got 409. Within 10 s of a new seed that the gateway lacked, an issue got 409. The manual calls both statuses final. | The nodes' refusal of another form of the write is passed on. |
| Two gateways on one profile send one replacement, just as that profile takes a new seed. | One got the receipt, and the other 409. This was seen once, under load. | Only an issue is tried again under its first label. |
| Within 10 s of a new seed, a gateway that lacks it repeats a filed replacement. | It filed a second instruction. After the first was approved, a gateway with all the seeds said `awaiting-approval` of the saved write, and `instruction-cancelled` once the second was cancelled. | `checkEarlierSeeds` answers before the saved form is looked for. |
| A token or a staff group signs with a profile from before `member seal`. | The console listed the member's bill, but its page said "Not found", and "Issue a bill" was gone. That profile's `bill show` exited 1. Nothing spoke of seeds. | A profile with no seeds skips `checkReads`. |

These are smaller:

- The console does not say that the reference of "Certify" is public. Its preview says only that the number and customers are sealed.
- A successor that tries to replace a leaver's sealed bill is told "not now", since the new number is not found. No later state allows that write.
- A successor cannot grant in a leaver's name, since a leaver adds no note.
- A grant just after the reader's new seed was saved, but the reader could not open the bill. The manual allows 10 s for that, and the answer does not warn of it.

## What held

| what was tried | what was seen |
|---|---|
| Six traders issued, presented, honoured, transferred, surrendered and split sealed bills on four nodes. Two gateways on one profile raced for each step, and a third approved. In each of two runs of 35 s, seven leaders were killed and seven seeds drawn. | In 118 and 122 trades, both gateways got one position for each step, and commands and searches found the right holder and payee. The exceptions were in the second run: the 409 above, and one split whose holder could not read it, which led to the first case. That run's audit passed. The runs have no seed, and waits were not judged. |
| Staff signed in through a real provider, and filed a split at one gateway. The carrier took a new seed, and gave it to both profiles. | At another gateway the filer could not approve, and a colleague could. The filer was then offered a receipt and a dossier for each new bill. |
| The browser lost the reply to an issue, and the carrier took a new seed. | "Find out" gave the receipt. |
| The verifier page and `verify` judged a new bill's dossier: as it was, certified, by sealed id, under a sibling's or the old bill's number, with another reference, with no key and with a wrong one. | They agreed each time, and showed good title only where they should. |
| A parcel with that dossier was opened after its reader's new seed, by another member, and with a read token. | Only the first opened. Its reader learnt nothing of the sibling or the old bill. |
| A bank honoured a bill that it could not read, and repeated that before and after a grant. A paid bill's replacement was repeated after a new seed. | Each repeat got the first receipt. |
| Successors of a bank and a carrier worked under running gateways, first without the leavers' seeds and then with them. | Without them a bill moved by its sealed id. With them the successors searched, honoured and issued a void bill again. |
| A bank lost its seeds while a transfer awaited approval. | The checker was stopped until the carrier had granted again. The recipient could read the bill only after the approval. |
| A recovery voided an issue and a transfer, under running gateways. | Both left the searches, and the void dossier and its parcel were refused. |
| Lists and drawings were read two at a time, over clear and sealed documents, and a feed was streamed. | The pages had no gap or repeat, and the stream was opened. |
| A rival's feed of all writes was searched for planted numbers, customers and references. So were the nodes' folders, except after the recovery and in the browser's runs. | Only the two filings above were there. |

## Not tried

Twins, offers, an HSM, offline drafts, an auditor's gateway, an upgrade, pauses and cut links, and what a client asks a node.
