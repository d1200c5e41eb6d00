# Writes stay on a far connection that crawls, if no nearer node comes back (open)

The known issue is `far-connection-crawls`.

**Found by** a model that tried to break its own [fix for a lost moment](load4-lost-moment-strands-writes.md), on real processes.

**How it showed.** The load was that fix's. The clients lost their own region's nodes for 5 s, and their packets to all others for the first 300 ms of that. Each run had four such moments, on ten cores that were nearly full.

| run | the worst wait after each moment, in seconds |
|---|---|
| before that fix | 3.3, 3.0, 4.5, 4.2 |
| after it | 3.5, 3.6, 3.6, 5.2 |
| its first version, with no loss on the far paths | 1.9, 1.9, 1.8, 2.0 |

These runs are too few to tell whether the fix has made it worse.

**Likely cause,** from the code, and not from a trace. The recalled requests share busy records, so each follows the one before, and a request that follows takes the same connection (`takeOff`). About a second of writes then sits on one connection whose window the loss has shut. Nothing recalls writes from the entry node itself while it leads.

**A failed attempt.** Once in 10 s, the client recalled the writes of a far connection that was 300 ms late, and sent them on its others. That passed the test below, but was worse on real processes.
At 12,000 writes/s on six cores, three such moments took 2.6, 2.3 and 3.7 s without it, and 2.9, 5.0 and 4.9 s with it. It was not kept.
Even a fresh connection needs six round trips for 800 KB, so a chain probably has to be spread over several as well.

**Test.** `TestAWriteOnAConnectionThatCrawlsIsSentAgainOnAnother` is expected to fail. With fake nodes, a write waits 4.7 s on one connection while another would be quick.
