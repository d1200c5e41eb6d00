# A follower that heard too few clocks hid an expiry

**Found by** an independent test of the core, by a model.

**How it showed.** A follower of five voters with a link to the leader only called a credit open 15 s after its expiry, in a linearizable read.

**Cause.** It knew no majority's clocks, so the time that it told was that of the last entry. Clients take that for the present, also in lists and for lapsed proposals.

**Fix.** A ping carries its sender's median, in a field that pings did not use, and a follower tells its leader's if that is later than its own. The leader's own clock would
not do, since it may be a minority's. Nothing is told while a leap is pending. Entries are dated as before.

**Test.** `TestAFollowerThatHearsOnlyTheLeaderTellsThePresentTime`.

**Cost.** Five bytes in each ping. Under a leader of 0.2.0, which sends no median, such a follower still tells an early time.
