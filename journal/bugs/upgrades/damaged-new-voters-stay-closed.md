# Damaged voters of a recovery could not learn that their release was accepted

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** 0.4.0 made the cards and installed the order. Two of four new voters then got one wrong bit each, and all were first started on 0.5.0, which the ledger accepts. The two waited as not admitted, and nothing committed.

**Cause.** An order lists only the releases on the cards. A voter learns of others [by replaying its ledger](recovered-node-opens-too-soon.md), which the damage stops. The sound voters can prove the list only after a commit, and that needs a damaged one.

**A failed attempt.** I let a voter open its folder if it cannot replay it, as it did before that fix. The two then stayed at opening their stores, and had no links to the sound voters. So undoing that fix would not help.

**Fix.** Until a directory is proved, a new voter names in its greeting the releases that its own ledger accepts. A voter that has not replayed its ledger takes that list from another voter of the order,
if the platform attests that this one runs a release on the cards, or the listener's own. Nobody passes on a list that it has only heard, and the node's own replay or the first proof replaces it.

**Why a word is enough.** The list decides only whether the node opens its folder, and with which of the order's voters it links. It decides no entry. A dishonest voter could make a damaged one open its folder too early,
but only if that one's operator has also started a release that was never accepted.

**Rejected.**
- The roster just before the damage. It may accept a release that the members have withdrawn since.
- A proof of the old ledger's last directory against the order's base. A voter's state has only the directory after the order, from which the one before cannot be rebuilt.
  The proof would need a further replay and a further file, and a voter that has first run on the earlier release could not make it.

**If no new voter is sound,** start them on a release that is on their cards. They then mend each other.

**Test.** `TestDamagedNewVotersLearnFromASoundOneThatTheirReleaseIsAccepted`, on real nodes.
