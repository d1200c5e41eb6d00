# Buckets under one account count as separate copies

**Found by** a review of the manual, and shown on real nodes by an independent test of the operator's tools. Both were by a model. This fix is for one access key. [A later one](one-account-holds-all-buckets.md) is for several keys of one account.

**How it showed.** Four nodes each had a bucket on one server, under one access key. All dropped their first pack, and `status` counted four copies. That key deleted the four objects, and the entries were lost.

**Cause.** A node knew a shared bucket only by the objects under `nodes/` in it.

**Fix.** In each census a node with a bucket asks the others for a digest of their access keys. One with the same key is treated as one in the same bucket: its copy is no ground for a drop, and only the first by name drops.
A node that has yet to find its credentials says so, and is not counted meanwhile. Otherwise nodes that start together would all drop before they had compared.

- **The secret is not in the digest,** since other members could then guess a weak one offline.
- **The node's name is,** or a liar could repeat its victim's digest.
- **The host is in it only for a short key.** One provider's key opens buckets at the hosts of all its regions, while two private servers may both have a key called `admin`.
- **Packs come back only on the word of two members.** A liar may know an access key. Alone it can stop that node's further drops, with a warning that names it, until the key is changed. It cannot turn the node's remote packs into holes.
  So two members that had dropped packs under one key before this fix are warned, and still count twice. A third member had those packs when they were dropped.

**Tests.** `TestBucketsUnderOneAccount` has real nodes take their history back, and then deletes the buckets. Before the fix it showed the symptom under one key. `TestACopyUnderTheSameAccessKeyIsNoGroundForADrop` has the claims.

**Cost.** One more round trip in each census.
