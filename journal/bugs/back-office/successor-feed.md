# A successor's feed left out the leaver's events

Found by a model's record of clients' requests under faults, checked against the promises.

**How it showed.** After the vote, a successor read its feed from 0 through a follower that lagged. It got none of the leaver's events, and
its cursor passed them.

**Cause.** The node selects by its own roster, the call carries no session, and the client took any page that made progress.

**Fix.** The client drops a member's page whose certificate is behind the session, and each such page moves the session. `Spans`, and
`Entries` from the start, begin with a linearizable read, since the reader may have heard of the vote through another profile.

**Test.** `TestEveryReadBesideAFollowerThatLags`. Its follower is cut off before the vote and is all that the client reaches, so no run can
pass by meeting another node. The fault suite's checker knows successions too. Its offices make one after the last fault, since a change of
members would end the plan's own proposals; so that run has only the lag that comes by itself.

**Cost.** A member's feed needs a majority to begin. It goes on without one. No change of protocol, so it works with nodes of 0.2.0.
