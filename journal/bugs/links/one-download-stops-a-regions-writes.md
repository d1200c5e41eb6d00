# One download on the line from the leader's region made another region's writes fail

**Found by** an independent test of the core over real packets, by a model.

**How it showed.** A download under BBR filled one pipe of 20 Mbit/s, and the follower behind it fell behind. In the finder's three runs 1,356 to 12,752 of 16,000 writes took over 2 s, and up to 7,064 were not saved within 10 s.

**Cause.** The clients saw real loss, took it for their own doing, and barred every distant node, also one on a clear path. The download went on, so the bar did too.

**Fix, test and cost.** [The bar is gone](../client/one-percent-loss-bars-sound-nodes.md). With the finder's script, none of 16,124 writes then took over 2 s. The worst took 1.93 s, which leaves little room.
