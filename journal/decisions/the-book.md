# The book, search, and the states in a feed

## The problem

With 3,000 bills, one customer's seven were spread over 121 pages of the console. A back office that mirrored its book needed 755 further reads for 1,181 events,
since an event did not say what state it left. Nodes could answer neither need once bills are sealed, because they then see no numbers or customers. So both are the client's work.

## The states

A member's feed has only the events of a bill from while the member has a part in it. So following the feed alone, the first idea, cannot tell the endorsee or the commitment of a bill that arrives by a transfer.

| option | why not |
|---|---|
| Nodes store each event's state | It needs a new version of the rules and more bytes on the main path, and gives nothing for older entries. |
| Nodes replay a document's past for each page | It puts that work on voters, needs a new call beside 0.5.0, and is only the nodes' word. |
| Read the present row for each event | It gives a later state, so two readings of one feed differ. |
| **The client follows the document with the rules, and fetches the events that it lacks** | Chosen. Every event has a verified receipt or comes from the checked feed, and old nodes serve it. |

`Bill.Follow` existed for dossiers. Credits reuse their rules likewise, and only the effects on a drawing are written a second time, since its rules need the roster and the bills.
Every write that any test of package `trade` saves is compared with that follower. A standing leaves out what depends on the version of the rules that saved it: `open_drawings`, `waived` and `paid`.

A change of a bill names its version, so most events need no read. A bill that has not changed since takes its row. Otherwise the row's history says which events are missing.
A rival could give a bill a long past before passing it on, and a past may be lost. Neither may stop a feed, so the work is bounded, and the state is then the present one, marked `later`.
A feed also does that if old entries do not come within a quarter of its timeout. The book waits, since it keeps what it stores.

The unfiltered feed has no states. All of it is proved by a certificate, and they would not be.

## The store

| option | why not |
|---|---|
| Pebble, which nodes once used, or bbolt | One process at a time holds the file. A gateway and the commands share a profile. |
| SQLite by modernc.org | It builds and would do, but it offers no checksums of pages, so a flipped bit could be an answer. |
| **SQLite by ncruces/go-sqlite3** | Chosen: pure Go, with file locks on every system and a checksum on each page. It adds 9 MB to the program, and no time to its start. |

Each call opens the file anew, which takes 0.7 ms, and uses the rollback journal. A write-ahead log needs shared memory, which fails on a share, and goes wrong if the file is deleted while it is open.
The file's name has the recovery's era, so nothing has to remember to drop it. Two processes may both fetch a page of the feed, and the second to store it changes nothing.

Plain SQL was the first plan. On a million rows, `instr` took 141 ms for a rare part of a number, and 616 ms for a common part with counts by state. A trigram index was not tried: a part such as the year matches every bill, so counting would be as slow.
Reading the same numbers as blocks took 26 ms. So the book keeps a short line for each document in blocks of 64, and Go filters and counts them in one pass, with no index to keep up.
A customer's documents were first one row each, and a customer with half the book took 182 ms. As one word of bits for each block, that took 107 ms.

## What a search promises

The feed stops telling of a bill once it has left the member. Listing it as `active` would be a wrong answer as soon as it was surrendered, so it is `elsewhere`, unless its state is for good.
The date is the day on which a document entered the book. It never changes, so pages and counts stay steady, and it is the order of the list too.

"What is due" does not use the book, since the nodes' lists already know who is awaited, and say it at one position. It sorts those lists in the client.

## Measured

Three nodes, the gateway and the commands shared two cores of a busy machine. One bank held a million bills, for 50,000 customers. These are the median and the worst of 15 searches, in ms.

| search | matches | gateway | command, with its start |
|---|---|---|---|
| a customer | 20 | 7, 8 | 42, 56 |
| no filter | 1,000,000 | 77, 116 | 102, 126 |
| a rare part of a number | 120 | 85, 101 | 119, 148 |
| a common part | 1,000,000 | 88, 104 | 119, 132 |
| a state and a date | 1,000,000 | 80, 87 | 115, 127 |

The first search took 91 s to fill that book, of 235 MB. The gateway never held more than 55 MB.

Then `bench` offered 3,000 writes a second for 30 s, and the leader was killed three times. A bank searched 414 times meanwhile, and the slowest took 0.45 s. Its book of 9,028 documents
was the same as one filled anew, and agreed with the nodes' list of its 3,234 bills. States made `feed --json` slower, in single runs: from 0.73 to 1.47 s for a bank's 19,210 events, and from 0.88 to 2.66 s for a shipper's 36,886.
That leaves out the first search after each kill, which was not timed.


`go test ./client/internal/book -bench Search -documents 10000000` fills a book whose ids come in no order, as sealed ones do. On one shared core it was stopped for time at 8,016,000 documents, after 20 minutes and 2.1 GB,
so **ten million were not reached**. The process never held more than 58 MB. Filling slowed from about 17,000 documents a second to under 5,000, since each then changes an index page of its own.
It was killed in a transaction, and the next search found exactly the documents before that. On that crowded core a customer took 9 ms, and a search without one 1.3 to 2.3 s.
