# Behind a deep buffer, the client took its upload for a silent node

**Found by** the author of [the first fix](upload-taken-for-silence.md), a model, as a limit of it.

**How it showed.** That find's script, with a proxy that takes all bytes at once and passes on 10 Mbit/s: four calls of 1 MB took 3.3 to 6.3 s each, and 21 MB went up the line.

**Cause.** The client can only see bytes leave its own system, and outside Linux not even that. Only the node knows that they are arriving.

**Fix.** While its input keeps ending in the middle of a frame, a node sends an empty reply to call 0 every 100 ms. That is a sign of life, and the client does not
count such time against a follower. Only a client that has called Abridge gets it, so no released one meets a frame that it did not ask for.
The calls now take 0.94 to 1.05 s, and 4.0 MB go up.

**Tests.** `TestANodeSaysThatAnUploadIsArriving` and `TestAnUploadThroughADeepBufferIsNotTakenForSilence`. Nothing was run outside Linux, but the fix uses nothing of the system.

**Cost.** A new frame in the protocol. A node of 0.2.0 sends none, so the client's own measure stays. A proxy that holds a whole request back before it passes any on still looks like silence.
