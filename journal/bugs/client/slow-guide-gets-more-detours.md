# Clients asked a slow guide for ever more detours

**Found by** [a test of detours](../../checks/detours-tested.md) on starved processors.

**How it shows.** Seven real nodes and 240 clients share two cores. Each client reaches one of three followers, and writes once a second. Those three then shun the leader.

| | runs | worst wait | dials of the guides |
|---|---|---|---|
| before | 5 | 11.5 to 20.8 s | 8,500 to 14,200 |
| after | 2 | 6.2 and 7.0 s | 2,700 and 3,000 |

**Cause.** A client asked for one more detour every 250 ms, to get past dead targets. It could not tell those from a guide or a client that was short of processor time. So each client soon had six detours opening, and most ran out their 3 s.

**Fixed.** The handshake with the guide involves no target, so it measures the processors. A client asks for a third detour only once the guide has finished the earlier handshakes, and waits longer if they were late.
`TestMoreDetoursAreOpenedForDeadTargetsButNotForASlowGuide` shows it. A crowd of clients on few cores still misses the bound of 2 s.
