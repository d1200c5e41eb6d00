# The gateway dropped the events just before a loss

**Found by** an independent test of the gateway, by a model.

**How it showed.** A page that ran into an accepted loss was answered only with "go on from position 96". The 31 sound events before the range were in no answer, so a reader that did as it was told never saw them.

**Cause.** The page is made of several reads, and an error in a later one threw away the earlier ones.

**Fix.** The page ends there, as a node's does. The next one begins with what cannot be read.

**Test.** `TestMembersGoOnPastAnAcceptedLoss`.

**Cost.** None.
