# A bulk rerun stopped at issues that lie in an accepted loss

**Found by** an independent test of the clients, by a model, which lost 30 of 3,000 issues, added ten lines and ran the command again.

**How it showed.** Every run ended after 10 s. The ten were never sent, nor about 900 repeats of sound issues.

**Cause.** A node said that it could "not yet" read the earlier entry, also when its loss was accepted. The client sent the write again until
its time was up, and the bulk issue took that for a network that is down.

**Fix.** The node's reason names the accepted loss, and the client then ends the write at once as unknown, with the rule `lost-entry`. It is
neither saved nor refused, since nobody can compare it with the entry. The outcome and rule on the wire are unchanged.

**Test.** `TestMembersGoOnPastAnAcceptedLoss`. In the case as found, the first rerun issues all ten.

**Cost.** Such a run still exits with 3, for the lost issues. If the range has come back on another node than the one that answers, the
caller must repeat the write. A node or client of 0.2.0 waits as before.
