# Three paths that a link cannot tell from others (open)

**Found by** reviews of the pacer, by a model. Each has an expected failure in `internal/transport/braid`.

## `no-way-for-a-standing-queue`

A joiner does not give way to another sender whose queue stays the same whatever the joiner sends. Its reports are then those of a route that has grown longer one way, which
[must not throttle it](bug-record-longer-route.md). `TestAJoinerIsNotHeldBackByARouteThatGrowsLongerOneWay` has that twin. These were tried on the pacer's models.

| attempt | the constant queue | a longer route |
|---|---|---|
| A link that gives way never takes a delay for the route's. | It gives way. | The load waits 6.6 s, and until the least delay is forgotten. |
| It does only if the way back has grown longer too. | It still does not. | If that is longer one way, the load waits 6.3 s. |
| A change of design: it takes only half of the delay for the route's at each trial, and starts again from a trickle. | It still does not. | The load waits 2.5 s. |

No rule can pass both, since the inputs are the same. The link does give way as soon as it lengthens that queue.

## `longer-lossy-route`

A route that grows longer and also loses over 3% of its packets shows a constant delay with losses. So does a queue that others keep overflowing, to which a link must give way.
It is throttled until the old least delay is forgotten, which takes up to a minute. No fix was tried.

## `policer-costs-election`

A path that drops what it cannot carry, with no queue, loses packets as a bad line does, and the leader resigns. Only a lower rate tells them apart, and to wait for that would keep a leader
longer on a line that is really bad. The test shows the link's verdict, and `TestLeaderLeavesABadLineButNotACrowdedOne` what the leader makes of it. No fix was tried.
