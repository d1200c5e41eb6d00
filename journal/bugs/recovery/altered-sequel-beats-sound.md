# An altered sequel won over a sound copy

**Found by** [a model that used the programs as an operator would](../../checks/keepers-sequels-and-cursors-tested.md), as `ops-altered-sequel-beats-sound`.

**How it showed.** A [sequel](request-cut-by-a-packs-end.md) had a wrong bit, and the hash of those bytes in its name. If it was pooled before a sound copy, the base ended 181 entries early.

**Cause.** Wherever a log ended, the plan went on with the first copy that had the next entry. So even the sound bucket's packs were continued by the altered sequel.
Trying every third byte showed two more symptoms. A wrong signature left the base uncertified, and a wrong root ended the plan with a report of a fork.

**Fix.** A sequel that does not match its own certificate is passed over, and its source is noted. The certificates of all sequels that count as logs are offered. The plan tries each sequel after the packs and keeps the best, which also serves those with no certificate.

**Left,** from reading. A sequel whose entries and root were both forged still ends the plan with a report of a fork, which names its source. The planner can then leave that source out.

**Test.** `TestAnAlteredSequelYieldsToASoundOne` failed before.
