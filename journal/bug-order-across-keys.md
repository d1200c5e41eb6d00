# After a lost reply, a request's first write can be saved after its second (open)

**Found by** an independent test of the order of writes, by a model.

**How it shows.** A transfer is "not now", the record after it is saved, and the reply is lost. The second copy finds the transfer valid, and saves it.

**Cause.** The leader and the client keep order only among writes with one subject. Release 0.2.0 did the same.

**What to try.** The client could end a write that a later one of its request has passed. No fix has been tried.

**Test.** The script `order-across-keys` is expected to fail.
