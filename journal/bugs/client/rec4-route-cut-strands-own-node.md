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

**What is left.** The find's script still fails, on a machine that other work was loading. It has not been run on idle cores.

| form | cores idle | worst wait |
|---|---|---|
| as above | 16% | 3.11 s |
| as above | 28% | 2.32 s |
| the others follow after 50 ms (undone) | 16% | 2.36 s |

We think that a busy guide brings the old pace back. `TestSuchAClientIsInTimeWithABusyGuideToo` shows that with fake nodes, and is expected to fail. The real runs were not traced.
We also tried asking for all at once where the nodes are far apart. But a client that reaches one node knows no distances, and so flooded a slow guide again.
