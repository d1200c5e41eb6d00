# A full client turned away a caller that would have waited

**Found by** a fault run in three regions ([not-now-in-long-outage](not-now-in-long-outage.md)).

**How it showed.** In an outage, a client that held 128 MiB said "not now" to a `Write` whose caller would have waited 90 s.

**Cause.** The bound on the client's memory treated `Write` like `Submit`. But a caller of `Write` holds its bytes itself and sends nothing more meanwhile, so the answer bounded nothing.

**Fix.** `Write`, and so every action of the SDK, the command and the gateway, is taken however full the client is. The gateway has its own bound on the bodies in flight.

**Test.** `TestAnOutageThatFillsTheClient` is a plain test now. `TestAFullClientKeepsRoomForNewWrites` asked for the opposite of the same call. It now asks the same of `Submit`.

**Cost.** A program with very many goroutines in `Write` holds a second copy of each one's write, past the 128 MiB.

**What cannot be fixed.** `Submit` never blocks, so it must hold whatever it does not turn away, and any bound has an outage that passes it. It still says "not now", truly and within about 2 s.
The run of [not-now-in-long-outage](not-now-in-long-outage.md) uses `Submit`, and would show the same. docs/sdk.md gives the limit.
