# A costly request lost all that its trial had found

**Found by** an independent test of the core, by a model.

**How it showed.** 100 pairs of a "not now" and a write over a record of 64 KB took 4.4 s on loopback. With 200 pairs, 153 valid writes timed out.

**Cause.** [The trial](../client/not-now-holds-up-request.md) could take the whole turn, and left none in which to confirm its denials. The request then moved on by one pair a turn, and its member paid for each trial.

**Fix.** A trial takes half of what its turn has left.

**Not done.** Confirming past the end of the turn. A write that is cheap to deny in the trial may be costly in the real state, so that has no bound.

**Test.** `TestATrialThatIsTooLongForItsTurnTellsWhatItHasFound` had 185 of 200 writes left after 8 round trips before. The tester's four cases now take 0.37, 0.18, 0.98 and 0.62 s, on busy cores.

**Cost.** Such a request still takes a few round trips.
