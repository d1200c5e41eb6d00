# Separate servers with the same local name counted as one account

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Each member ran its own S3 server at `localhost`, on the same port, with the key `tidewater`. The nodes reported `bucket-shared` and dropped no packs.

**Cause.** [The fix that compares keys](ops5-one-account-holds-all-buckets.md) took the text of the host for the server.

**Fix.** If two nodes match only by such names, each asks its own server for the other's object under `nodes/`, in the bucket that the other has named. A node makes no claim until that object exists.
So "no such bucket" or "no such key" shows that the servers are two. Until its server has answered, a node neither drops packs nor fetches them back.

A server may refuse a key any question about other buckets. One server and two then look the same, and count as one. The warning says to give each server a host name of its own.

**Rejected.** A digest with the secret in it would let other members guess a weak secret. Passing over local names would count tunnels to one server as separate copies.

**Tests.** `TestTwoMembersOwnServersUnderOneLocalName` replaces the expected failure, which had demanded a verdict without any call. `TestOnlyAServersDenialShowsThatABucketIsElsewhere` has the answers.

**Cost.** One small request every 5 s for each node that matches so. Nodes with such names tell each other their buckets' names.
