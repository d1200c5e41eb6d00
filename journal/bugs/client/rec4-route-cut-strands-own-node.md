# Beyond a cut route, a client tried its detours one after another

**Found by** an independent test of 0.4.0 with 12 voters in three regions, by a model.

**How it showed.** The route to the leader's region fell silent. Members that reach only their own node waited up to 3.5 s.

**Cause.** Only 4 of the 11 other nodes could serve. After the first two, the client asked for one more detour every 250 ms.

**Fix.** If the first two do not serve after 250 ms, it asks for all the others together. The old pace stays for detours that have lately failed, and for a guide whose last handshake was late,
since asking for all at once [has starved nodes before](../../decisions/detours.md#a-storm-of-handshakes).

**A failed attempt.** Our first form counted the 250 ms from the last detour before, which was long past, and so asked for all at the start. The test of a slow guide caught that.

**A way not taken.** The guide could refuse targets that it does not hear. But it drops a silent link only after 1.2 s, which is too late.

**Test.** `TestAClientBeyondACutRouteFindsADetourInTime`, which was the expected failure.

**Cost.** In an election of over half a second, such a client opens a detour to every node. It closes them 10 s later.
