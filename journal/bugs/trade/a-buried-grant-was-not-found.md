# A holder's own bill was called unreadable once its grant lay deep

[A check](../../checks/a-bank-on-a-sealed-ledger.md) found this before any release.

A bank got a bill by a transfer, and an insurer added 70 notes. A profile of that bank with all its seeds and an empty book then called the bill unreadable in its feed and lists.
After 1,010 notes `bill show` did so too, and a transfer by the sealed id was saved with no grant, so its recipient could not find the bill.

## Cause

A search for a grant reads only the latest 64 or 1,000 events, and left the rest to the book. But a look by id took the book as it was. Only a look by number caught it up.

Reading that code showed two more ways in which a feed missed a key, even in a short history:

- After one vain search a running client never searched again. If another reader took the page with a later grant, this one went on saying "unreadable".
- Only a document's first event in a page decided whether to search. In a feed of all writes, a stranger's note so hid the holder's own pledge after it.

## Fix

A search notes whether it has skipped events. If so, and if it found no grant, `dig` catches the book up and looks there. If that takes too long, the call is "not now" by the rule `book`.
A feed searches again for any event that concerns the member and is newer than the last search. It then reads only the new events.

| who | what it pays |
|---|---|
| a write or read whose key is in memory, in the book or in the latest events | nothing new |
| a list of another member's documents, or strangers' events in a feed | nothing new, since those search no history |
| the book's filling, the lookout and a skim | They never dig, so the filling cannot wait for itself. |
| a feed or list with a bill that a rival has handed over with no grant, and buried in notes | one catching up, which took [29 s from an empty book](../../checks/last-fixes-of-0.6.0-tested.md) on two million bills (`notes-make-a-feed-wait`, open) |
| a read of one stranger's bill with a long history | one catching up, as for an unknown number; memory keeps the miss |

To search the whole history would need no book, but any insurer could then slow a bank's lists without bound. With the book a rival can still choose when it is filled, but that is paid once if the book can be stored. To search only the events that change the version would miss a grant by a note.

A member that is no party has its grant in no feed. It must still look the document up before 1,000 more events, or ask for another grant. That stays open as `buried-grant-to-no-party`.

The first three tests in `internal/lab/scenario/sealed_buried_test.go` failed before.
