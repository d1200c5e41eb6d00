# The guard's objection came as 503

Seen once in an independent test, by a model.

**How it showed.** A vote that the guard held back for `history-held` got 503, which tells a load balancer to shun the gateway.

**Cause.** The gateway listed the guard's rules that give 424, and the list was short.

**Fix.** It lists the network's troubles instead. Any other "not now" is 424.

**Test.** `TestOnlyTheNetworksTroubleIsAServerError`.

**Cost.** None.
