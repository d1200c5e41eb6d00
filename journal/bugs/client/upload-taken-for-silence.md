# The client took its own upload for a silent node

**Found by** an independent test of the SDK, by a model.

**How it showed.** On a line of 10 Mbit/s, 1 MB of writes took up to 6.5 s, and went up the line seven times.

**Cause.** Only arriving bytes counted as life, and the ping waited behind the request. The check for a stuck follower made the same mistake.

**Fix.** Each tick the client measures what has left (`client/internal/network/uplink.go`). Time in which bytes ahead of the ping leave does not count against a link, nor does time behind
a slow line count against a node. Bytes after the ping prove nothing, since the system of a paused node takes them. The script's calls take 0.85 s, and send each byte once.

**Test.** `TestAnUploadIsNotTakenForSilence`.

**Cost.** A system call a tick for each busy connection. The client cannot see into a proxy's buffer, nor outside Linux into its own system's. If such a buffer holds
more than about 400 ms of the line, the connection is still dropped, and given twice as long the next time. [A later fix](upload-behind-deep-buffer.md) ends that.
