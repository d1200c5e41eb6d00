# Writes stall while a needed voter's connections keep being reset (open)

**Found by** [an independent test of links](../../checks/timer-and-leader-fixes-tested.md), by a model, in one of seven runs on real packets.

**How it shows.** Three of four voters are up. For 10 s, a proxy resets the connections of one at 1% of its reads, each of up to 1,448 bytes. Each row is one run.

| load | worst wait | terms |
|---|---|---|
| 1,000 small writes/s | 0.2 s | 20 |
| 3,000 writes/s, of which 0.5% have 64 KB | 10.7 s | 95 |
| the same with no resets | 0.1 s | 0 |

**Likely cause.** The leader resigns whenever a needed link closes, and the next commits only once that voter has its whole tail. A connection carries about 145 KB at most on average, so a longer tail may never arrive. This was not traced.

A later run waited 10.5 s, over 89 terms. In its logs a link to that voter lived for 1 to 10 ms, and the next took up to 100 ms to open.
[The promise](../../../docs/promises.md#what-up-and-connected-means) does not count a link that is being reset as connected, so this run has no majority in its sense.

**No fix has been tried,** since it would change when a leader resigns or how it sends its tail.

**Test.** The script `resets-stall-needed-voter` is expected to fail.
