# Sealed bills and credits

Every member holds the whole ledger, so a rival could read each bill's number, each customer and each reference from its own disk. The aim is that no member reads a rival's book, while voters still refuse a second issue, a second transfer and a second payment, and an auditor still verifies offline.

A sealed document has its own key. Its id comes from its number through a verifiable random function, and its texts are deterministic tokens that voters compare without opening. [The formats](../../docs/sealing-formats.md) give the construction, and [the threats](../../docs/threats.md) say what a rival still learns. Sealing is off until a member runs `member seal`.

An earlier draft kept labels and grants in rows, with rows that led from a number to its id. Its state was 2.4 to 4.1 times the clear one, 51 notes grew one row until the rules panicked, and a sender could test numbers against its own rows. So labels and grants are only in events, and a client finds numbers in a book that it fills from its feed.

## Where the client seals

| option | verdict |
|---|---|
| A connection that translates writes and answers | The approval, the repeat and the receipt all sign or compare the bytes on the wire, so each would need a way back through it. |
| **At the edge of `client`** | A call is sealed once on its way in and opened once on its way out. The send path, dual control and repeats see only wire forms, and the gateway and the commands call the same methods as before. |

## What changed from the first design

| design | what was built, and why |
|---|---|
| A replacement carries its bills' payees over. | A token holds only under its own bill's key, so a new bill could be paid for again. A test found that. The carrier restates the payees, and the paying client checks them against the earlier credit, because voters cannot. |
| A token that does not open is an error. | One member's garbage would stop another's list. It shows as a stand-in, `~S…`. |
| A profile's last seed is its newest. | An old backup then became the newest. Each secret is dated. |
| Bulk issue sorts by id, so that the order of a manifest does not show. | Sorting needs the ids, which only `client` computes. Shuffling runs of 2,000 hides as much, and needs none. |
| A number is looked up in the book when it is needed. | Each look first caught up with the feed, at 0.9 ms, and 20,000 first transfers took 13.7 s. Concurrent calls now share a look: 1.4 to 1.7 s. |

A grant names no reader, and a note that only grants commits to its reader, so that an approver knows what it signs. Reading keys are cached for up to 10 s, so a grant can go to a key that was just replaced. A list seeks a missing key in 64 of a document's events, and a read of that one document in 1,000. If the history is longer, [the book is caught up](../bugs/trade/a-buried-grant-was-not-found.md).

A review found [five flaws](../bugs/trade/sealing-trusted-too-much.md) before any release.

## What it costs

Four nodes and an SDK client shared three cores of a busy machine. Calls named bills by number. Each cell has the range of two runs.

| | clear | sealed |
|---|---|---|
| 20,000 issues, 2,000 at once | 0.48 to 0.54 s | 2.0 to 2.2 s |
| … client's CPU for each | 28 to 32 µs | 203 to 223 µs |
| … a node's CPU for each | 10 to 11 µs | 20 to 24 µs |
| … p99 | 100 to 111 ms | 599 to 837 ms |
| transfers, 100 at once: client's CPU for each | 26 to 31 µs | 60 to 88 µs |
| … a node's CPU for each | 15 to 21 µs | 18 to 30 µs |
| … p99 | 8 to 10 ms | 15 to 23 ms |
| a lone issue, median | 1.2 to 1.3 ms | 1.6 to 1.7 ms |
| a lone transfer, median | 1.2 to 1.3 ms | 1.35 to 1.4 ms |
| a first list of 1,000 bills | 4 to 7 ms | 130 ms |
| an issue and its transfer, the holder's book 40,000 events behind: median | 7 to 8 ms | 71 to 74 ms |
| … p99 | 15 ms | 2.6 to 2.7 s |

Sealing an issue takes 109 µs and its first opening 110 µs, nearly all in the proof. Sealing a transfer takes 4.3 µs. The first lookup by number fills the book, which took 1.5 to 3.1 s for 20,500 bills. The rules' benchmark of clear writes did not move.

The aim was a p99 within 1.2 times that of clear writes, with 12 voters at the peak. That has not been measured, and the runs above miss it. In them the client's sealing competes with the nodes for cores.

## Finer points

Only a party finds a document by its number, from its client's book, which a new profile first fills from the feed. A write on a document that has just arrived seldom waits for that. Lists are in order of sealed id.

A grant to a member that no write names travels in a note, whose instruction tells an approver to whom it grants. A twin arises only if one of the two documents is clear, or across a change of the issuer's number key. A member that sealed with `--only-read` begins to issue sealed documents with `--new-number-secret`. A successor without the leaver's seeds asks for grants, and with them can grant in the leaver's name.

## When a number reaches a node

An operator also learns denied writes, and the ids that are read. A typed number reaches a node only if its issuer also has clear documents and the book lacks it, or if the client has yet to learn that the issuer seals. A profile with no seeds learns that from its first denial.

Sealing also moves some checks from the voters to clients. A carrier restates payees when it replaces a bill, so a bank that [overrules](../../docs/sealing.md) `unreadable` trusts that carrier. It can also issue the new bills to another customer of the same member.
A lying issuer can give one number to a clear bill and a sealed one, or to two sealed ones across a vote for new keys. Only a member that has met both can tell, and no offline verifier.
