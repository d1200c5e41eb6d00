# A leader gave up the lead for a line that was no worse than the others'

**Found by.** The fault suite's `reroute` and `narrow`, whose logs were read by a model that was fixing the links. The cases of a paused or busy leader
came from reading the rule, by another model.

**How it showed.** When all routes grew from 6 to 100 ms each way, the leader resigned for "too narrow" links, or passed the lead for "slow" ones.
Once it resigned a second after narrow pipes had widened. The fix of [the narrow leader](narrow-leader.md) had brought the trial that did this.

**Cause.** Each rule compared the leader's present with another node's past, or the reverse.

- A round trip is the least of eight samples, so for seconds a longer route looks like a queue. The leader took the offered load for its line's width, and any
  voter beat that. The rule for slow links likewise trusted the heir's old round trips.
- Links that have been narrow carry little for a while after their path widens. A trial on the wide path then beats them.
- A voter that had passed ousted the leader for one late answer to a ping, which a pause of 300 ms or a full inbox explains as well.

**Fix.** A voter whose own pings have grown longer says so (`Farther`). It passes no trial, and is no heir of a leader behind slow links. A leader resigns only while
its links take nothing more, or commit is 400 ms late. Only a trial at the onset of the trouble decides alone; a later one must be passed again after 3 s.
A voter ousts only a leader whose words keep coming, and come late.

**Wrong guesses and failed attempts.** The trial was taken for the only cause. The first rerun of `reroute` had its election from the older rule for slow links,
whose threshold of 200 ms that scenario just meets on a crowded machine. The election of `narrow` did not come again on real packets in one run of the old code;
the simulator shows it. The fix at first heeded only the latest trial. With 160 ms of round trip a request waits over a second in the full path, so the first
trial's result came after the second request and was lost, and a write waited 6 s (`TestAFirstTrialDecidesThoughItsRequestWaitedInThePath`).

**Test.** `TestLongerRoutesCauseNoElection`, `TestLinesThatWidenLastAtTheLeaderCauseNoElection` and `TestLeaderThatHesitatesDuringATrialIsNotOusted`
fail without the fix. `TestLeaderWhoseLineAloneStaysNarrowResigns` shows that a later trial still counts. `reroute` now fails on an election.

**Cost.** If the first trial fails or comes late, a leader stays behind its narrow line for 3 s longer. A longer route still brings about a few trials, of 512 KiB
or more to each voter. Two more bits of the traits have a meaning.
