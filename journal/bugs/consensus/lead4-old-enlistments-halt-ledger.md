# A transition on the enlistments of wiped joiners halted the ledger

**Found by** an independent test of 0.4.0, with a stand-in for a dishonest leader, by a model.

**How it showed.** Two joiners enlist, and are then wiped. The leader begins the transition on their old enlistments. No leader is elected again, until an operator vouches for a joiner's counter.

**Cause.** The new set needs a joiner, and a joiner with an empty disk is confirmed only by a commit.

**Cures that fail on paper.**

| cure | why not |
|---|---|
| An enlistment names the joiner's start. | Followers judge by the log, which does not show that a later start has come. |
| An enlistment names a recent position or date. | The leader chooses both, and can keep the log still meanwhile. |
| The old set drops a transition that it has not seen committed, or confirms the joiner alone. | The liar and the joiners, before their wipe, are a majority of the new set. They may have committed the handover, and writes after it. |
| A wiped joiner votes, if its counter shows that it has signed nothing. | The counter may have been restored too. Only the operator knows. |
| Followers decline while they hear no sound *majority* of the new set. | [We tried it](../../checks/limits-of-liars.md#old-enlistments). With one wiped joiner the liar completes the majority, and then leaves. |
| Followers decline while they hear too few sound joiners to do without the leader. | A joiner may be wiped just after an honest transition has reached half of the voters. Neither half can then elect without the other. |
| The same, but only for a transition of the leader's own term. | The liar claims the next term, and says that it has inherited its own transition. |

**Fix.** Any proof in the log can be kept for later, so the evidence must be each voter's own. The question is when a voter can afford to decline.
It can whenever the transition may simply be dropped: no voter but the leader holds it, and the others are a majority without the leader. They then depose the leader as for any refused entry.
Those are also the only cases that matter. If a second voter holds the transition, an honest one took it while the joiners were ready. And a liar that the majority needs can halt the ledger by leaving.

- A voter goes by the joiners' last pongs and enlistments, for up to 3 s. A joiner now sends its enlistment to every voter, so an honest transition finds them ready and costs no pause.
- Each pong says whether its sender's log is free of an uncommitted change. 0.5.0 never says so, and takes any such transition, so beside it nobody declines.
- One follower that hears the joiners is enough, since the others then take the transition too. That answers the worry about firewalls. An honest leader waits for such a follower.

**Tests.** `TestALiarCannotBeginATransitionOnTheEnlistmentsOfWipedJoiners` has eight cases, which all halted before: one or two wiped joiners, running or down, beside a voter that has just started, and with the claim of inheritance.
`TestDecliningATransitionHaltsNothing` wipes a joiner while an honest transition has reached some voters. The find's script runs on real nodes.

**What remains** takes a further fault. Joiners that are wiped once the transition has begun, or in the 3 s before, are wiped voters, under any leader.
A voter that cannot reach a majority without the liar takes the transition. `status` then names the joiners, and says to vouch for their counters (`TestAChangeThatNeedsWipedJoinersSaysHowToEndTheHalt`).
