# Beyond a cut route, a client tried its detours one after another (partly open)

**Found by** an independent test of 0.4.0 with 12 voters in three regions, by a model.

**How it showed.** The route to the leader's region fell silent. Members that reach only their own node waited up to 3.5 s.

**Cause.** Only 4 of the 11 other nodes could serve. After the first two, the client asked for one more detour every 250 ms.

**Fix.** If the first two do not serve after 250 ms, it asks for all the others together. The old pace stays for detours that have lately failed, and for a guide whose last handshake was late,
since asking for all at once [has starved nodes before](../../decisions/detours.md#a-storm-of-handshakes).

**A failed attempt.** Our first form counted the 250 ms from the last detour before, which was long past, and so asked for all at the start. The test of a slow guide caught that.

**A way not taken.** The guide could refuse targets that it does not hear. But it drops a silent link only after 1.2 s, which is too late.

**Test.** `TestAClientBeyondACutRouteFindsADetourInTime`, which was the expected failure.

**Cost.** In an election of over half a second, such a client opens a detour to every node. It closes them 10 s later.

## A trace of the real runs

The find's script still failed after that, with waits of 2.3 to 3.1 s. We guessed at a busy guide, and then logged each client's detours and choices.

| cause | evidence | fix | the script's worst wait |
|---|---|---|---|
| | | none | 2.20 s; 11 writes were late |
| The client's own node got time to hear of the leader, counted from when the client had. | The write left 270 to 370 ms after a detour had named the leader. | If the news comes with a new detour, the node's whole time without a leader counts. | 2.11 s; 3 were late |
| The other detours waited 250 ms for the first two, although a far one takes 800 ms to open. A guide that was 50 ms late brought the old pace back. | One handshake in ten was that late. | They wait 100 ms. The old pace is kept for a guide that is over 250 ms late. | 1.80 s; none was late |

The first cause is why an earlier trial of the second fix, with 50 ms, had shown no gain. Asking for all at once where the nodes are far apart had failed too, since a client that reaches one node knows no distances.

**Tests.** `TestAWriteTakesTheFirstDetourThatKnowsALeaderAtOnce` failed on the old code. `TestSuchAClientIsInTimeWithABusyGuideToo` was the expected failure.

**Cost.** Such a client now opens a detour to every node in an election of over 350 ms.

## What is left

A detour takes five round trips from the guide to its target, and the write two more. With 390 ms to notice the cut and 350 ms before all detours are asked for, that makes 2,010 ms at a round trip of 180 ms.
A client that is itself a region away from its only node makes six of those trips to that node too, which gives 3,090 ms. The trace had one that waited 3.6 s before these fixes.
Its round trips alone take 2,350 ms, so no timer can cure that. It needs detours that are open before the fault.

`TestTheChainsOfAClientThatDoNotFit` has both sums as expected failures.

## A detour in reserve

A client that reaches only one region, far from the leader, now keeps one detour to a third region. A node's Pulse gives its round trip to the leader, so the client can tell such a node: it is far from both.
It tries one node after another, and closes the others.

`TestADetourIsReadyBeforeTheRouteIsCut` has a client that is 180 ms from its only node, and failed without that. The two sums above now hold only for a client's first seconds, so the issue stays for those.

| option | why not |
|---|---|
| Keep a detour to every node. | A guide carries 512 for a member, which 47 clients would use up. |
| Open the reserve at once. | Each single command would cost two nodes six handshakes or more, and end before it could use them. |

**Cost.** Each such client holds one of its guide's detours, and opens about two to find it. With only two regions it tries every node once in ten minutes.
