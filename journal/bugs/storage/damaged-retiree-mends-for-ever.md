# A retired node with damaged stores was reported as off

**Found by** an independent test of the core, by a model.

**How it showed.** A retired node that could not replay was `off` in `status` while it ran, and asked for a snapshot over and over.

**Cause.** A mending session turns every client away, and a retired node is given nothing, so that session never ends.

**Fix.** A retired node stops asking for a snapshot, and goes on serving its history. It may not know the members' keys, so it still turns clients away, but the refusal
says whether it is safe to switch off, and the SDK reports that. Giving it history was rejected: a retired key must open nothing, and after an accepted loss there is none to give.

**Test.** `TestARetiredNodeThatCannotReplayIsCalledSafe`.

**Cost.** Anyone who connects to such a node learns whether it is still needed, and which voters it waits for. `status` counts its history only once a voter has fetched it.
