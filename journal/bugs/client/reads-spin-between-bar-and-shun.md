# Linearizable reads spun for up to 5 s after a near node had paused

**Found by** an independent test of the core over real packets, by a model.

**How it showed.** With 1% loss, and the near node paused for 700 ms now and then, 749 of 22,691 reads took over 2 s in our run, and the worst 6.5 s.

**Cause.** Two rules disagreed. Reads passed the entry node over for 5 s, since it had been late. But a read left any other node that seemed lost, on the ground that the entry node would take it.
So it went to the same distant node at every tick, and each answer was thrown away. A barred node seemed lost, and so does one that is stuck or has missed an election.

**Fix.** A read leaves a node for the entry node only if it would go there. Otherwise it stays, and is put to a second node when it is late. [The bar is gone](one-percent-loss-bars-sound-nodes.md) too.

**Test.** `TestAReadIsNotSentToOneNodeOverAndOver`, which needs no bar: its read was sent 51 times and took 5.1 s. With the finder's script none of 22,943 reads took over 2 s, and the worst 1.08 s.

**Cost.** None found.
