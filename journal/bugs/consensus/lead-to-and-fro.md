# The lead went to and fro while a needed voter caught up

**Found by.** The fault suite, once. An independent test of stalls, by a model, found the cause.

**How it showed.** Two voters passed the lead to each other every 1.4 s "for slow disks", though none was slow, while commit waited for a
third to catch up.

**Cause.** `stuckOnSlowDisks` took a voter that had given way, or lacked old history, for one with a slow disk. Each new term set its stream
back.

**Fix.** A follower says whether its storage lags: see [no-heir-after-give-way](no-heir-after-give-way.md). One that is behind and stores as it goes does
not count as slow in any case.

**Test.** `TestLeadStaysWhileANeededVoterCatchesUp`. The find's script: no election.

**Cost.** None. Commit still waits for the catching up itself, 3.3 s in that script.
