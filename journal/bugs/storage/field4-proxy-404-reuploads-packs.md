# A proxy's 404 page passed for a lost pack

**Found by** an independent test under field conditions, by a model, on release 0.4.0.

**How it showed.** For 10 s the proxy before a bucket answered everything with a plain 404. The node gave up its three remote packs, and uploaded them again.

**Cause.** For any 404 with no S3 error in its body, minio-go makes up the code `NoSuchKey` (`httpRespToErrorResponse`), and the node believed that.

**Fix.** The transport under the library turns such an answer into a failure, so the bucket counts as down.

**Looked at too.** The scrub took a single failed read of any kind for damage, which also led to an upload. It now needs proved damage, or five failures in a row while the bucket answers its probes. That part has no test of its own.
The node also believed [an ignored range](field4-ignored-range-called-tampering.md).

**Test.** `TestOnlyTheBucketItselfCanSayThatAnObjectIsGone` failed on the old code.

**Cost.** If a proxy replaces the body of a true 404, the node learns of the loss only from the next listing.
