# The simulator demanded progress where no majority was up

**Found by** 100,000 new seeds, of which `TestWithStrays` failed with 9013158.

**How it showed.** The faults end with five of seven nodes dead for good. The two that live are a majority of the old set, and they commit. After 153 ms the leader begins a transition to a set of five, of which one lives. Writes stop, and the clients' calls never end.

**Cause.** The test was wrong. [The promise](../../../docs/promises.md) asks for a majority of both sets during a change, and `demandProgress` knew that. The wait for the outboxes asked for the majorities once, before it began, and the transition came later.

**Why the system stays as it is.** We looked at two changes.

- The leader could ask its joiners again just before the transition. They can still die between their answer and the entry, so that only narrows the window, which is now half an election's timeout and a round trip.
- The old set could take back a transition that stays uncertified. But its voters have signed that entry, and they cannot know whether the silent joiners have signed too. Anyone who holds both sets of signatures has a certificate, so taking it back could fork the ledger.

**Fix.** The wait excuses nothing. If a transition has taken the majority away, it must have begun within 500 ms of the nodes' death. The dead nodes then start again, and every call must still end. Only if too many of them have lost their disks is the demand dropped, as it always was.

**Test.** `TestCallsEndOnceTheJoinersAreBack` plays that seed, and demands that it takes this path.
