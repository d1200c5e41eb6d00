# What grows with age

A study of a ledger of 300 million entries found six costs that grow with a ledger's age. Ten years are 20 billion entries: 77,000 packs, and about 16,000 tables on a node that has joined.
The figures below are from benchmarks with those counts, on three cores of a shared machine. The files in them are tiny, since only their number matters.

## Open tables

Each table kept two descriptors. The store now keeps up to 1,024 tables open, and closes one that has lain unused for a turn of a clock hand. A read of an open table costs two atomic additions more.

| option | why not |
|---|---|
| Give a joiner larger tables. | It gains a factor of four at most, and the count still grows. |
| Raise the limit. | The count has no bound, and callers compete for the same descriptors. |
| Close a table that is being read, when its reader is done. | Each batch of look-ups could then hold 256 more files. Instead a batch ends early when every open table has a reader, and only its first read may pass the limit. |

OPENFIGURES

A view could outlive its store and the store's folder, since its files were open. It now returns `ErrClosed` if it must open one that has gone. That must not count as damage, since the folder may hold a new store by then.

## The scrub of the state

We weighed a stored cursor against a random start. A cursor covers every table in a known time, but it is one more file to write, and tables come and go under it.
The scrub of the history already begins at random. If each start covers a share *p* of a pass, a table goes unread for *n* starts with a chance of (1−*p*)^*n*. The pace now keeps a pass under three days, so most starts cover all of it.

## A hole that nobody can fill

| a pass over a hole of | before | after |
|---|---|---|
| 2 billion entries | 206 ms | 0.7 ms |
| 20 billion | 1,841 ms | 1.5 ms |

A pass comes every 2 s. Asking all sources first, and cutting only what they offer, would have been simpler. But one dial that hangs would then hold up every pass.
A node with a bucket still asks its plan about each missing segment, which is an eighth as many as the chunks.
