# Seven ways to a late write have a test, and no fix yet (open)

**Found by** independent tests of 0.4.0 under load, by models. Each showed on real processes. No fix has been tried.

The finds that need 16 idle cores or minutes of load cannot run in CI. So each has a small test of its cause, which is expected to fail. A fix must also pass the find's own case.

| bug | how it showed | cause | what its test shows |
|---|---|---|---|
| `load4-lost-moment-strands-writes` | At the peak between regions, 300 ms of lost packets at the clients cost up to 5 s. | The client tries the far leader over a connection that crawls, and never recalls writes from a leader. | With fake nodes, a write waits out the whole crawl, though the near node is back at once. |
| `rec4-route-cut-strands-own-node` | One cut route cost members with one node up to 3.5 s. | Detours are tried one after another, and only 4 of 11 lead anywhere. | With fake nodes, the worst of 20 clients waits about 2.4 s. |
| `lead4-crossed-dials-lose-verdicts` | Writes waited 2.2 s after two dials had crossed a second apart. | The two ends keep different links, and the end of a spare link has nothing sent again. | The mesh tells nobody that a spare link has ended. |
| `first-nameserver-down` | A write waited 2.7 s, and `status` called the ledger lost. | The resolver waits 5 s for the first nameserver, which is longer than a dial may take. | It is the find's own script. |
| `lead4-long-outage-delays-writes` | After an outage of days, writes waited 5 to 10 s. | The leader waits on purpose, in case all clocks are wrong. | In the simulator, a write waits 10.1 s after a month. |
