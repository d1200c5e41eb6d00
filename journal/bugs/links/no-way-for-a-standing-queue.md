# A joiner does not give way to a constant queue (open)

**Found by** reviews of the pacer, by a model. It has an expected failure in `internal/transport/braid`.

A joiner does not give way to another sender whose queue stays the same whatever the joiner sends. Its reports are then those of a route that has grown longer one way, which
[must not throttle it](longer-route.md). `TestAJoinerIsNotHeldBackByARouteThatGrowsLongerOneWay` has that twin. These were tried on the pacer's models.

| attempt | the constant queue | a longer route |
|---|---|---|
| A link that gives way never takes a delay for the route's. | It gives way. | The load waits 6.6 s, and until the least delay is forgotten. |
| It does only if the way back has grown longer too. | It still does not. | If that is longer one way, the load waits 6.3 s. |
| A change of design: it takes only half of the delay for the route's at each trial, and starts again from a trickle. | It still does not. | The load waits 2.5 s. |

No rule can pass both, since the inputs are the same. The link does give way as soon as it lengthens that queue.

Two more paths are as hard to tell from others: [a longer route that loses packets](longer-lossy-route.md), and [a policer](policer-costs-election.md).

## A voter's link

If senders that never slow down take 90% of a pipe, a voter's link takes the overflow for the path's own loss, and adds parity. The pipe then drops 37%, or 4% if they take 80%. If they overflow it by themselves, the link gives way.
`TestAQueueThatOverflowsIsNotTakenForALongerRoute` has the first as an expected failure. No fix was tried, since a lower ceiling on a path's own loss would throttle [a longer route that loses packets](longer-lossy-route.md).
