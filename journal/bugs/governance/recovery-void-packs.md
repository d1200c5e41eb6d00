# Void packs in a bucket blocked its audit and the next recovery

**Found by** an independent drill, by a model. No release had it.

**How it showed.** The members recovered from an export that was older than their buckets' last pack, and gave the new nodes the old buckets. Each node rightly uploaded its own pack beside the void one.
A second recovery that pooled such a bucket failed with "the entry at position 779554 is not valid: it is void". An audit of the bucket failed whenever it took the void pack for the last one.
Under the retention lock that the manual recommends, nobody could have deleted that pack.

**Cause.** Both readers took the first pack of a position that they could read.

**Fix.** They share one listing, which leaves out a pack that has another entry at an installed order's position, and every pack whose tree goes on from such a pack's root.
What remains is checked as before.

**Test.** `TestVoidPacksArePassedOver`.
