# A console that can act

The console only read and voted, so a clerk needed a command line. To write, it must know which steps are allowed, show what one would do, and save it once whatever happens to the reply.

## Who judges a write before it is signed

| option | | |
|---|---|---|
| The rules again in TypeScript | The console had a small copy already, for its hints, and that copy was wrong: it told a successor to advise a credit for a bank that had left. A test even asserted those words. | no |
| A dry run at the leader | It would include the leader's checks for faults of version 1. But it needs a new call on the wire, which nodes of 0.3.0 lack, and puts every open tab's questions on the leader's path. | no |
| The gateway runs `trade.Apply` on rows that it reads | The rules are pure and already in the binary. The rows come from checked, linearizable reads. | **chosen** |

`Client.Preview` calls the ordinary `Do`, with a mark in its context that makes `Write` hand the write back unsigned. So the code that fills in versions, bills and commitments is the same, and every path of an action ends at that one gate.
The rules then run on a copy that notes each row which it lacks, and all rows are read again until none is lacking. No list of what a rule reads has to be kept right.

A preview has a path of its own. With a header or a field, a proxy or an older gateway that dropped it would have saved the write.

The steps on offer are previews too, of the plainest form of each event, such as a transfer to oneself or a drawing of one billionth. A step costs about two reads, and a page asks every 3 s. We did not share one set of rows among the steps, since the gateway's reads already share calls when they crowd.

The gateway's test of every endpoint now sends each event's preview first. The nodes must then give the same status and rule, and leave the rows that the preview showed, and the event must have been among the steps.

## Saving once

A version or a reference makes a request safe to repeat, so the browser only has to keep the request.

| where | | |
|---|---|---|
| memory | A reload loses the reference, and the clerk presents twice. | no |
| `sessionStorage` | It holds about 5 MB, where a document may have 64 MiB, and it ends with the tab. | no |
| IndexedDB | It outlives a crash. The cost is that a document stays on the clerk's disk until its write has a final answer. | **chosen** |

A stored write is never sent again unasked, since the clerk may no longer want it a day later. Its preview tells whether it was saved. A first version forgot a write after any "not now" that
said no copy was in flight. But a browser repeats a request by itself when a kept connection breaks, so only 200, 409, 422 and an instruction's own state now end the doubt.

A stored write is [encrypted under its token](../bugs/back-office/console-stores-in-the-clear.md).

## The salt

Under dual control the receipt goes to the approver, who may not have the document, and so gets no salt. The filer's browser therefore keeps the write, and its repeat fetches the receipt with the salt. That alone
would tie a bill's salt to one browser, so `/v1/proofs/salted` also derives it from the document. A read token may not ask, since that would let it test guesses of a document.

## What first use found in dual control and offers

- The description of a credit's issue left out its nominated, advising and confirming banks. `instruction show` and an offline draft show only that description, so a checker approved unseen who could honour. A record's `shared` was missing likewise.
- Clients of 0.3.0 were run against a ledger with controls, offers and paper. None gave a wrong state or skipped an event. But their errors speak of malformed data, and `verify` says "Valid: invalid write". A node could refuse such a client
  in better words only by decoding each row that it serves, as the old release would. We chose to list the messages in [the upgrade's page](../../docs/upgrading.md#from-an-older-release), and reworded the two that come from the nodes.

## Corner cases on the page

A credit reads "Expired" once [ledger time](../../docs/time.md) has passed its expiry, though its state is `open` until its issuer closes it.
The charts begin when the page is opened. "Ledger entries" counts root entries too, and the wait is that of this gateway's writes.

An MT700 or MT707 [supplies a credit's terms](../../docs/documents.md), so leave those fields empty. Choose all the files of a presentation at once.
"Split, merge or switch" gives a receipt and a dossier for each new bill. A certification is of the bill as it is when you sign. Under a used reference you get the first certification again.

The browser stores each write before it sends it, and keeps it until you press a button on the screen that says how it ended. Escape does not close that screen.
Until then, every page in every tab says "You have not seen how this write ended", also after a reload, a crash or a sign-out.
Press "Find out". If the write was saved, you get its receipt. If not, you can send it again, and it is saved only once.
If you press the same step again, the earlier write comes first. Of several tabs that have one step open, only the first to sign sends it.

If your member demands [a second key](../../docs/controls.md) for a write, the preview says so, and its button is "Sign and file". That only files the write, even if the controls change meanwhile.

If its consequences, cautions or unfinished business have changed by the time you confirm, no vote is cast, and you see the new ones.
The last two may change with every write, so you can then tick a box to vote even if they change again.

Text only ever becomes a text node, and the content security policy forbids making markup of a string.
