# Every idle connection kept its last request in memory

**Found by** an independent review of the code, by a model, and shown on real nodes.

**How it showed.** With nothing in flight and 3,000 idle connections, a node had 2.8 GB resident.

**Cause.** A connection parsed each request into a scratch value, whose member's name pointed into the frame.

**Fix.** The scratch value is gone. The leader's queue copies a line's name, which lay in a peer's frame. The same load now takes 381 MiB.

**Tests.** `TestWhatCallsMayCostANode`, "an idle connection keeps no request", and `TestALineKeepsNoFrameAlive`.

**Cost.** A small allocation for each request.
