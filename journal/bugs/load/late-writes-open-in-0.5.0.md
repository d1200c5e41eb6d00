# Seven ways to a late write have a test, and no fix yet (open)

**Found by** independent tests of 0.4.0 under load, by models. Each showed on real processes. No fix has been tried.

The finds that need 16 idle cores or minutes of load cannot run in CI. So each has a small test of its cause, which is expected to fail. A fix must also pass the find's own case.

| bug | how it showed | cause | what its test shows |
|---|---|---|---|
| `load4-lost-moment-strands-writes` | At the peak between regions, 300 ms of lost packets at the clients cost up to 5 s. | The client tries the far leader over a connection that crawls, and never recalls writes from a leader. | With fake nodes, a write waits out the whole crawl, though the near node is back at once. |
