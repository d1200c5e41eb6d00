# Later writes passed earlier ones on one key

Found by an independent test of the SDK, by a model.

**How it showed.** One `Submit` put 1 to 1,000 under a key, and the record ended as 200, 400, 600 or 800.

**Cause.** Only the queue kept the order. Signers race, a node checks requests side by side, and a request may be sent again.

**Fix.** Each write has a place in the line of every row and reference that it touches (client/order.go). A batch stays out of the queue
until the writes ahead of it have results. The backlog's own ties are gone; a new write still takes the old ones that it waits for to the
front.

**Test.** `TestWritesOnOneKeyKeepTheirOrderThoughRequestsDoNot`, in which nodes delay and turn away requests: 233 of 3,719 writes were
passed on the old code. Three more tests in order_test.go cover waits and `Close`.

**Cost.** A write on a busy key may wait one more round trip. One key takes 1,000 writes in a round trip at most. Held writes share a
request whatever `MaxBatch` says, so a run with `--batch 1` no longer signs every write on a busy key alone. Each write also costs a few
operations on a map.

Keeping to `MaxBatch` for held writes was rejected on paper: the fault suite sends about 350 writes a second on one key of one client at its
peak, and 160 ms would let 6 through. Two limits remain. A write that ended with `MayBeSaved` holds nothing back, or its own repeat would
wait 30 s. And if a node answers "unknown" for one write of a request and saves a later one, the first is sent again and judged after it.
