# A transition on the enlistments of wiped joiners halts the ledger (open)

**Found by** an independent test of 0.4.0, with a stand-in for a dishonest leader, by a model.

**How it shows.** Two joiners enlist, and are then wiped. The leader begins the transition on their old enlistments. No leader is elected again, and `status` said only to wait.

**Cause.** The new set needs a joiner, and a joiner with an empty disk is confirmed only by a commit.

**Cures that we weighed.** None was built, since each fails on paper.

| cure | why not |
|---|---|
| An enlistment names the joiner's start. | Followers judge by the log, which does not show that a later start has come. |
| An enlistment names a recent position or date. | The leader chooses both, and can keep the log still meanwhile. |
| The old set drops a transition that it has not seen committed. | The liar and the joiners, before their wipe, are a majority of the new set. They may have committed the handover, and writes after it. |
| A wiped joiner votes, if its counter shows that it has signed nothing. | The counter may have been restored too. Only the operator knows. |

A fifth cure [has since been tried](../../checks/limits-of-liars.md#old-enlistments): followers decline a transition while they hear no sound majority of the new set. It ends this case, but not the one with a single wiped joiner.

**What has changed.** `status` now names the joiners that the change needs, and says to vouch for their counters. On real nodes we followed that advice after the find's halt, and writes went on.

**Tests.** `TestAChangeThatNeedsWipedJoinersSaysHowToEndTheHalt`. The find's script stays as the expected failure.
