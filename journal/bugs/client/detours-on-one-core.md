# On a starved machine, calls on detours can time out (open)

**Found by** [a model's test of detours](../../checks/detours-tested.md), under the race detector. A second model asked whether it takes the detector, and it does not.

**How it shows.** These runs of `detours` had 7 voters and 40 writes/s, at 19c52905. The load average was 50 to 70, and other work could use the same cores.

| build | cores | worst waits |
|---|---|---|
| with the detector | 4 | 1.77 s |
| with the detector | 3 | It did not reach its fault in 100 s. |
| plain | 2 | 1.45, 0.86 and 1.21 s |
| plain | 1 | 1.88 s once. Two runs were ended after 35 s. In one, a client's read had failed 23 s into the fault. In the other, links had gone down 94 times. |

**Cause.** The earlier test counted a storm of handshakes, and tried three cures in vain. These runs counted none, and nothing more was tried.
The suite's clients and its proxies share a process, so the collapse may need less starving here than among real machines.

**Test.** The script `detours-on-one-core` is the last row. CI leaves it out, and still holds the scenario to 2 s on 16 cores.
