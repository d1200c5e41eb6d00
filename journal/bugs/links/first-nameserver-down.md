# A silent first nameserver held up writes, and status called every node down

**Found by** an independent test of 0.4.0 with two mock nameservers, by a model.

**Cause.** A resolver waits 5 s for its first server. Lookups already outlived their dials, and were repeated every 500 ms, but each attempt began with that same server. A new command has no old address to use meanwhile.

**Fix.** Each later attempt asks one server alone, in turn. It has Go's resolver fail at once on the others, so nothing here parses `resolv.conf`.
If that attempt fails, it asks in the ordinary way. So a lone server is still asked again, and a second server that lacks the name cannot overrule a first that is only slow.

**A failed attempt.** With that alone the script still waited 5.1 s. A race returns only once its losers have ended, and `LookupHost` goes on reading after its context has ended.
So a repeated lookup had never helped with a lost packet either; its test had a stand-in for the resolver. Lookups now use `LookupIPAddr`, which returns at once.

**A way not taken.** A short deadline for each server would fail a far one, and would be paid again for each search domain.

**The same mistake elsewhere.** Nodes and clients share this dialer. The client for buckets uses the standard one, and no commit waits for it.

**Tests.** The find's script, which was the expected failure, `TestEachAttemptAtALookupAsksAnotherNameserver` and `TestALookupThatHasLostTheRaceDoesNotWaitForItsServer`.

**Cost.** A new process still waits half a second for each silent server.
