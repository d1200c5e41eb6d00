# Each page of proposals held every proposal in memory

Found by an independent test of the gateway, by a model. After one member had made 120 proposals of 60 KB, 64 requests for a page of
one took another member's gateway past 1,920 MiB. Each request kept all rows, and a previewed roster for each open one, before it
applied the query.

**Fix.** `Client.ProposalPage` keeps only the newest that fit the query as it scans, and explains only those. The gateway ends a page at
512 KiB, and gathers at most 8 at once, in the same turns as histories of records. The same case now peaks at 506 MiB, and a page takes
0.23 s in place of 2 s.

**Test.** `TestGateway/large_proposals` pages through large and small ones, and wants each once and in order. It got one page before.

**Cost.** A page may be shorter than its `limit`, with a `next`. Proposals are stored by id, so a page still takes time in proportion to
all of them. `proposal list` prints them all, and so still holds them all.

**The find's script** proposes releases that support version 2, which a new ledger refuses. With `"apply": 3` it holds, at 464 MiB. A reviewer saw that fail on ed60c38.
