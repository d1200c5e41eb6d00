# The overlay: apply in memory, ahead of the store

The slots described here have since become [one log of versions](batch-path.md).

## The problem

One goroutine orders all writes, and must never wait for the store. Its changes may be rolled back until they commit, and
may not reach the store until they are also synced. Meanwhile many readers need the state at exactly one position, and
other cores fetch rows for writes that are not yet ordered.

## What we chose

Each row in use has one *slot*, with a chain of its changes, newest first. A prepared write holds pointers to its slots,
so apply does no lookup. A view walks a chain to its own position. A rollback pops changes.

The danger was a row going stale between prefetch and apply. Carrying the fetched *value* needs a check against every
change since, in the overlay or already in the store. Carrying the *slot* needs none: all changes go through it, and
eviction swaps its head for a mark, so a stale pointer shows itself. With the registry's traffic, apply finds 0.3% of its
rows unfetched. Those are history pages, whose keys depend on the row.

A view holds no Pebble snapshot and never holds the store back. It only keeps later changes in memory. A scan reads the
store's position through the same iterator as its rows, and corrects them with the changes between, forward or backward.

Only one design was built here. The first table was 256 Go maps; it became intrusive chains with the key and the first
value inside the slot, in the same commit as the row cache, so that gain was not measured apart.

## Mistakes found on the way

- A signature checked ahead of apply, against a key that is not yet committed, was refused for good. After a rollback
  the key's number may go to another key. Now only a committed key gives an early refusal.
- Batches form a list, so a released view that someone kept would have kept every later batch. The trailer now cuts the list.
- "Expired" is final only once the ledger's own time has passed the expiry: the next leader's clock may be slower.
  Review found the same fault in late votes.
- The rules ran before the key's role was checked, so that duplicates outlive revocation. Review showed that a megabyte of
  denied governance writes under a writer key then held the ordered goroutine for 240 ms.
- A read error unwinds the rule by a panic that apply recovers. Returning nil would let a bill be issued twice.
- Pebble reports a failed manifest write through `Logger.Fatalf`, on any goroutine, even during `Open`, and panics when a folder's
  sync fails. On a full disk the first gave a stack trace at start, and on `Open`'s own goroutine it would have passed for
  damage and thrown the store away. Both now stop the node with one line.

## Time on the ordered goroutine

The aim was 1.5 µs a write. Profiles of a follower give 1.0 to 1.3 µs of CPU for the rules and the overlay, and 0.3 more
for the digest's last share at each root entry. Elapsed time in `BenchmarkFollower` was 2.4 to 3.5 µs at best, with the waits
for hashing and for a thread. So the aim is about met in CPU, and missed in elapsed time.
