# A write skims the feed for a sealed number

Only its issuer can compute a sealed id from a number. Every other member asked its book, which first caught up with the feed, oldest entry first. So the transfer of a bill that had just arrived waited for the whole backlog, and even with none it made about eight calls of SQLite, up to three of them synced. In a profile of `bench --calls sealed` the book was 37% of the client's CPU, and checking proofs 12%.

| option | verdict |
|---|---|
| Fill the book all the time | Each client pays for that whether or not it writes, and a new program still waits. Not built. |
| Keep the book's connection open | It saves a fifth of the book's CPU, but not the backlog, and a deleted file would mislead. Not built. |
| Take any opened document for its number | An issuer with a clear past may have made a twin, and the write would pick one silently. Rejected. |
| **Read the feed backward, and open its documents in memory** | The proof in a label ties the number to the id, so the order of reading does not matter. A miss falls back on the book, which is filled in the background once it is 16,384 positions behind. |

If the issuer has a clear past, the member's own node says whether a clear twin exists. That also spares the book for a document which the client has just read. If that node is silent, or the issuer has changed its number key, the write waits for the book as before. So does a read by number, and a write on a document that came more than 262,144 positions ago and is not in the book yet.

[A lookout](the-lookout.md) has since taken over most of this work.

## Measured

Four nodes and the clients shared three cores of a busy machine, and the versions ran in turn. The sealed ledger grew from run to run, and each run began with an empty book.

| | clear | sealed, before | sealed, after |
|---|---|---|---|
| `bench --calls --shared`, 2,000 a second for 4 s: p50, ms | 9.8, 4.6, 8.1 | 56, 40, 72 | 10, 12, 17 |
| … p99, ms | 25, 14, 39 | 2,329, 1,325, 2,605 | 53, 104, 98 |
| … client's CPU for each, µs | 226 to 266 | 621 to 660 | 384 to 411 |
| … four nodes' CPU for each, µs | 712 to 842 | 647 to 708 | 697 to 777 |
| issue and transfer behind a backlog of 20,000 to 120,000 bills: worst of 20, ms | 12, 14, 8 | 5,615, 17,677, 23,940 | 64, 42, 72 |
| … median, ms | 6.5, 8.1, 5.5 | 25, 31, 34 | 23, 18, 21 |
| 2,000 issues at once: p99, ms | 160, 145, 101 | 785, 724, 827 | 799, 707, 754 |
| … client's CPU for each, µs | 34 to 37 | 232 to 274 | 236 to 253 |

The first skim still asked the book for each page's keys, and had a p99 of 384 and 61 ms beside 1,545 and 1,159. Leaving that out, and not opening an event that nobody approves, each save a few percent of the CPU, which is within the noise. At this rate a node's CPU goes on its rounds, so these runs say little of the voters' cost at the peak.

## What stops 1.2 times

- **The proof.** Making one takes 100 µs, which is 40% of a sealed issue and three whole clear ones. 2,000 need 200 ms of one core before the last can leave. Sealing and opening the texts, and the garbage that they make, are most of the rest. A burst needs more cores or another format; neither change above touched it.
- **Finding the id.** A member that is told only a number needs the present position, a page of its feed that a second node confirms, and after a transfer the document's first event. Those round trips come before the write's own. A program that follows its feed has the document open already, and pays none of them.
