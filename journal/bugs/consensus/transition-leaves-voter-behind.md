# A change of nodes does not wait for a voter whose link has just grown long

**Found by** [a review of the fault tests](../../checks/fault-tests-reviewed.md), by a model. 6ed923d had lengthened a story's setup from 3 s to 11 s, which hid it.

**How it shows.** In the simulator a voter's link grows long, and 3 s later too narrow. A transition then begins while that voter trails, so its clients get no excerpts and wait until it has caught up. It has not been shown on real processes.

**Cause.** A link's round trip is the least of the last 10 s, and the leader asks for the width of long links only.

**Fix.** A transition also waits for a trailing voter whose last ping was slow while its link still passes for a short one, since the width of that link is not known.
We did not ask for the width of such links. A busy near link has slow pings too, and its width would then limit what the leader sends.

**Cost.** A near voter that trails and answers pings 10 ms late can delay a change of nodes by up to 30 s. Writes go on meanwhile.

**Test.** `TestTransitionWaitsForAVoterWhoseLinkHasJustGrownLongAndNarrow`, which is the story in its old form.
