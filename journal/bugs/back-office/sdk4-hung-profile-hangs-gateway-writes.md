# While its profile's disk hung, a gateway answered no write

**Found by** an independent test of the gateway, by a model.

**How it showed.** The profile was on a share that hung. Every write waited for as long, and `/readyz` said 200.

**Cause.** Each write looked for the folder of named tokens on its own goroutine, with no bound. Reading a token's file, and appending to the log, did the same.

**Fix.** The tokens' folder and the log are each behind a `door.Door`: one goroutine visits the disk, and a caller waits for at most 2 s, or not at all once the disk is known to hang.
A named token that cannot be read gets 503, where it used to get 401, since nobody can tell whether it is good. If the folder had no token when it was last read,
other writes go on unlogged, since no token that was made meanwhile can be used at this gateway either.

`/readyz` fails while the log does. A load balancer then sends no write, so no write would ever show that the log works again. The probe itself therefore tries to append a line.

**Tests.** `TestATokenThatCannotBeReadIsNeitherTakenNorCalledWrong`, `TestGateway/not_ready_without_its_log`, and the test of `internal/door`. The find's script fails on 0.4.0, and holds now.

**Cost.** One call waits 2 s when the disk begins to hang.
