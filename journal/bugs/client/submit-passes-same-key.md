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
peak, and 160 ms would let 6 through. One limit remains. A write that ended with `MayBeSaved` holds nothing back, or its own repeat would
wait 30 s.

The first version still sent a write again if a node had called it unknown, though a later one on its key had been saved in the same request.
It now ends as "not now" (`TestAWriteIsNotSentAgainBehindALaterOneThatIsSaved`).

The waits were compared on the fake nodes of the SDK's tests, in virtual time. One client sent 2,500 writes a second, 40% of them on 64 busy keys, to a
leader that saves 15,000. These are the median and the longest wait of the writes that came in the 10 s after an outage:

| round trip, outage | other keys, before | after | busy keys, before | after |
|---|---|---|---|---|
| 160 ms, 2 s | 0.16, 0.72 s | 0.16, 0.59 s | 0.16, 0.72 s | 0.24, 0.78 s |
| 2 ms, 60 s | 0.16, 0.42 s | 0.18, 0.45 s | 0.18, 4.7 s | 0.32, 6.6 s |
| 160 ms, 60 s | 0.42, 0.77 s | 0.44, 0.78 s | 0.44, 5.0 s | 0.90, 10.8 s |
