# Requests that follow others

**The problem.** A client's writes on one key must be saved in order. Since [that was promised](../bugs/client/submit-passes-same-key.md), a write has waited in its client for the result of the one before it.
We noticed while reading that code that the p99 was about twice the p50, on one machine and between regions alike, which is what such a wait would give.

A counter showed that 0.6 to 1.2% of the benchmark's writes were held on one machine, and 17% in batches of 64. The share grows with the round trip. The same rule capped a member with a busy key at one request, of 1,000 writes, in each round trip.

| option | against it |
|---|---|
| Repeat the unanswered writes at the head of the next request | It needs nothing of the nodes. But every repeat costs a read of the earlier entry, a "not now" would have a second copy under way, and large batches gain nothing. |
| The entry node holds a request until the one before has its verdict | That saves a far client nothing, since the verdict takes the same round trip. |
| Let the other writes of a call pass the held one | It breaks the promise that a call's writes are applied in order. |
| Put the condition in the signed request | It would change the entries' format, for a rule that only the leader needs. |
| **An unsigned condition that the leader checks** | A dishonest leader can ignore it, but it could already reorder such writes. |

Only the last was built. [wire.md](../../docs/wire.md#after) has its rule. It is safe because a request that passes it lies behind the earlier ones in the same term's log, and so cannot commit without them.
Any doubt only cuts the request short, and the client then holds its writes as before. It follows just once, so a stream of "not now" costs one wasted trip more than it used to, and no more. [That proved too few](backlog-at-the-peak.md).

The leader's workers race, so a quick follower would often be judged first. It therefore waits for the batches that were taken from its line before it. We did not let it wait for a request that has yet to arrive:
that needs a timer, and a member could keep batches in the pipeline with ids that never come.

**A wrong turn.** A request's id was at first the start of its signature. The SDK's model test then saved writes out of order, in seed 123 of 128. A repeat of a write, signed within the same 100 ms, has the very signature of the first copy.
That copy was long settled, so the write behind the repeat passed three that lay between them. The id of a follower now covers what it follows. 512 seeds passed after that. A refusal for an expired request or a revoked key
is final for that request only, so it settles nothing.

**Two faults of the way back.** Both showed only between regions, and each now has a test in the outbox.

- The requests of a chain that was cut short come back in any order. They were held apart, and each then took a round trip of its own, so a change of leader cost up to 3.0 s. They now join the head of their chain. The same scenario then gave 1.56 s.
- New writes went on following requests that were already bound to fail, so one failure doubled the waits on that key for good. A failure now marks all the flights behind it.

A change of leader still cost a busy key more round trips than other writes, since the new leader had settled nothing. [Chains now survive it](failover-of-twelve.md#at-peak-load).

## The gain, by itself

`tidewater-faults regions --rate 5000 --duration 9s`, with 7 voters on 14 cores, in one run each. A fifth of that load is on 64 busy keys, so it gains more than the benchmark's would.

| ms | A | B | C |
|---|---|---|---|
| p99 of a bare echo | 82 | 82 | 162 |
| p50 and p99 before | 88, 170 | 90, 191 | 171, 343 |
| after | 86, 97 | 87, 100 | 167, 186 |

On one machine the gain is within the noise. As an upper bound we turned the order off altogether: with 12 voters the p99 was 20.0 against 21.1 ms. With 3 voters at 250,000 writes/s in batches it was 36 against 29, so the cap was not yet the limit there.
