# Behind a proxy that ignored Range, a sound bucket was called damaged

**Found by** an independent test under field conditions, by a model, on release 0.4.0.

**How it showed.** `audit URL` exited 1 for a sound pack. Nodes gave up their remote packs.

**Cause.** HTTP lets a server send the whole object in place of a range. `Bucket.Read` took its first bytes for those at the offset.

**Fix.** An answer must name the offset in `Content-Range`. Without that header it counts only for offset 0, or if it has just the length that was asked for. Any other is a failure of the bucket that names the cause, so an audit gives no verdict.

**Test.** `TestAnIgnoredRangeGivesNoOtherBytes` failed on the old code.

**Cost.** None. Such a bucket cannot be used until the proxy is mended.
