# A dishonest leader stopped writes by beginning a transition early

**Found by** [a review of the elections](../../checks/elections-reviewed.md), in the simulator.

**How it showed.** Members voted to grow from four voters to eight. The leader appended the transition while the new nodes were down, and left. Seven nodes were then up, and nothing ever committed.

**Cause.** A new node counts only once a commit has confirmed it. After the transition every commit, and every election, needed new nodes.

We weighed four designs, and built only the last.

| design | why not |
|---|---|
| A new node trusts its empty disk when it is asked for a vote. | It cannot tell a new counter from a lost or restored one. That would trade a halt for a possible loss. |
| Followers refuse a transition until they have themselves heard from the new nodes. | A follower that has restarted has heard nothing. If a new node is then down, it refuses an honest transition that the only electable log holds. That halts under crashes alone. |
| The rules allow such a change only for promoted observers. | An observer need not have been confirmed either, and every such change would take two votes. |
| **The new nodes sign that they are confirmed, and the log holds those enlistments.** | It adds a kind of entry. |

**Fix.** The evidence had to be in the log, so that every follower judges alike at any later time. The enlistments are an entry of their own, because receipts' lineages fix the bytes of a transition entry.
Followers check them, and `apply` does not: they protect progress, so an auditor has no need of them, and the roster needs no new field. A change that keeps more than a bare majority of the new set, such as replacing one of 12, has no such entry.

**Test.** `TestALiarThatBeginsATransitionEarly`, also with forged enlistments. The seeds with a faulty voter make such transitions honestly.

**What remains.** Odd sets have no enlistments, since their dishonest voter can fork anyway. A new node that enlists and then loses its disk needed [a further fix](lead4-old-enlistments-halt-ledger.md).
