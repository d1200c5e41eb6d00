# A client that reaches only a retired node is not served

**Open,** as `retired-node-is-no-guide`.

**Found by** [an independent record](../../checks/record-after-the-outbox.md#findings). The manual then gained the limit, and no test showed it.

**Cause.** The SDK keeps contact only with nodes that have not retired, and takes its guides from those.

**Why it is not fixed.** No fix has been tried. The voters need keep no link to a retired node, and its owner may switch it off as soon as it is safe. So a detour through it would only put the failure off.

**Test.** `TestAClientThatReachesOnlyARetiredNodeIsServed`, an expected failure.
