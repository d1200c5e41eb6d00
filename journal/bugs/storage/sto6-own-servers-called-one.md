# Separate servers with the same local name count as one account

**Found by** an independent test of the fixes to storage, by a model. **It is open.**

**How it shows.** Each member runs its own S3 server at `localhost`, on the same port, with the key `tidewater`. The nodes report `bucket-shared` and drop no packs, so their disks grow past `keep_bytes`. Keys with different names end it, and the message now says so.

**Cause.** [The fix that compares keys](ops5-one-account-holds-all-buckets.md) takes a short key and the text of the host for the account.

**Why it is open.** Each cure that we weighed is less safe. A digest with the secret in it would let other members guess a weak secret. Passing over local names, or adding the machine's own, would count tunnels to one server as separate copies.
Undoing the fix would let one key delete all copies, which is worse than a warning and a fuller disk.

**Test.** `TestTwoMembersOwnServersUnderOneLocalName` is the expected failure.
