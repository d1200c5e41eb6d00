# After a lost reply, a request's first write could be saved after its second

**Found by** an independent test of the order of writes, by a model.

**How it showed.** A transfer is "not now", the record after it is saved, and the reply is lost. The second copy finds the transfer valid, and saves it: 5 rounds of 5 on three real nodes.

**Cause.** The leader and the client kept order only among writes with one subject. Release 0.2.0 kept none between copies.

**Fix.** The leader saves no write while any earlier one of its request is "not now". That protects programs of 0.2.0 too. Behind a [fence](../load/outage-backlog.md#fences), its rule against stray
copies also spans the request. The client ends a write that a leader of 0.2.0 has visibly passed, whatever its key.

**Test.** `TestNoWriteIsSavedBehindANotNowOnAnotherKey`. The model of order now also demands the order of one call's writes on different keys. With the old leader 4 of its 32 runs fail.
With the new one, 300 seeds passed in each of its two forms. The find's script shows it in 0 rounds of 5, and so does its control.

**Cost.** A request with a "not now" before a valid write takes two round trips, where it took one: 211 ms against 112 over 100 ms. So do concurrent writes that share its signature.
The SDK of 0.2.0 takes the cut for a failure. It pauses for a few milliseconds, and prefers another node for 2 s.

**Options.** The client could end a write that a repeat behind it has passed. But it learns that from the reply which has saved the write. And it cannot tell its own lost copy
from another call's, which is how [it once came to end valid writes](order-guesses-end-valid-writes.md).

## Under a leader of 0.2.0 (open)

`order-under-leader-of-0.2.0` stays. Such a leader judges each write of each copy by itself, so any two copies of a request with two writes can be saved in reverse. These were weighed, and none was built:

| design | against it |
|---|---|
| A follower of 0.3.0 forwards no second copy to such a leader. | The client then sends one, and the leader's own node and old followers make theirs. |
| After a lost reply the client reads whether the later writes are saved. | The first copy can land between that read and the second copy. |
| After a lost reply the client sends one write at a time. | The first write is the one that is saved too late. In reverse they are out of order if no copy arrived. |
| One write to a request, each after the last has its result, while an old node could lead. | This alone is sound, since no new code sees the copies that an old node makes. A key would take 6 writes a second at 160 ms throughout an upgrade, and a request of 200 over 30 s. |
