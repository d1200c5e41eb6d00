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

**A trace** counted each link's bytes by lane. The tail was not the first obstacle. The needed voter is also an entry node, and on each new link it sends 0.4 to 1 MB of its clients' writes to the candidate that it backs.
A short link is one connection, so its votes and acks wait behind those writes, and are lost with them. And a link that ends within 100 ms is not dialled again until the next tick.

| attempt ([patch](resets-stall-needed-voter.patch)) | worst wait on 6 cores, s | on 2 cores |
|---|---|---|
| none | 9.8 | |
| Every lost link is dialled again at once. | 0.3 | |
| One that has carried 8 KB is dialled again after 10 ms. | 0.5 | 0.8 once, and 8.5 to 10.7 in eight runs |
| Also, after such a link the next takes no writes in its first 100 ms. | | 4.5, 9.9, 10.0 |

None was kept. Each adds a rule, and once a backlog has formed none ends the stall. What is left to try is a window for forwarded writes that starts small on each new link, but that would slow the drain after every outage.

**Test.** The script `resets-stall-needed-voter` is expected to fail.
