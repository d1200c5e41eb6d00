# The fault suite could not judge back offices across a rise of apply

**Found by** the project's own records: 1,204 complaints in an upgrade with `--office` had been put down to the checker, unverified.

**Cause.** Its books knew only version 2 of the rules, and no run raised the version under load.

**Fix.** The checker counts the votes on the version, and judges each event and denial by the one at its position. The scenario `rise` founds a ledger under version 1, and raises it to 2 and 3
while the leader dies and the back offices work. The export's audit must pass.

**Test.** `TestShortForm/rise`.

**Cost.** About 15 s of CI. The record of the old run is gone, so its complaints could not be judged again.
