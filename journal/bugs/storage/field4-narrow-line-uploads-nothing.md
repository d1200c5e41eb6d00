# On a line of 10 Mbit/s, eight uploads all timed out together

**Found by** an independent test under field conditions, by a model, on release 0.4.0.

**How it showed.** A node with eight packs to upload sent 168 MB in 135 s, and the bucket got no pack. At 16 Mbit/s the reading back timed out, and sound packs were uploaded again.

**Cause.** A read had a fixed deadline. An upload counted as moving only when the S3 library read its source, which it does a whole part of 5 MiB at a time. Eight jobs shared the line, and all missed.

**Fix.** A transport under the library watches the bytes of each request and answer (`bucket/transport.go`). A read ends after 3 s in which nothing has moved, and an upload after 30 s. Either also ends below 32 KiB a second, so that no trickle lasts for ever.
The keeper begins with one job of each kind. Each that gets on well admits another, up to eight, and any other halves their number (`offload/crowd.go`).

Watching alone was not tried. The kernel's buffers can take most of a part at once, and a full line also starves the probe, whose failure cancels every job.

**Looked at too.** Audits, recoveries and snapshots use the same reads and writes. A failed upload of a pack still begins again at its first part.

**Tests.** `TestAReadGoesOnWhileItMovesAndNoLonger` failed on the old code. `TestJobsShareALineOnlyWhileEachGetsOnWell` checks the new rule on three lines.
In the first case, on real nodes, all eight packs are now uploaded once and dropped within 300 s.

**Cost.** A bucket that trickles is called down later: after up to 35 s for a read of 1 MiB, where it was 5 s. After a start the first jobs run one by one.
