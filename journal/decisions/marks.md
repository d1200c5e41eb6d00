# Marks and proved elections

## The problem

One operator could undo saved writes by voting for a candidate that lacked them, and a leader could give two halves of the voters two histories. A restored
or cloned machine did the same without meaning to. Earlier notes proved that no fix keeps a bare majority. Those proofs hold only for odd sets: two majorities of
12 share two voters, so one of them is honest.

The plan gave each voter a *mark*, the last checkpoint that it may have signed, and had each term begin with a proof that its log covers a quorum's marks.
[protocol.md](../../docs/protocol.md#one-dishonest-voter) has the rules as built. This note has where they differ from the plan, and why.

## The mark is the log's last root entry

The plan kept the mark apart from the log, with a rule for signing ("only what extends the mark, or has a later term") and a switch: until version 4 the mark
followed the log, and afterwards it did not. But a node must anyway never swap a log that covers its mark for one that does not. So the log's last root entry can serve
as the mark. That removed three things:

- the rule for signing, since a node signs only its own log;
- the switch in the core, since swapping in one step is harmless under version 3 and under a leader of 0.3.0;
- a second record of the vote in the counter. A node that goes by its counter treats its vote in that term as spent.

The counter still needs one bit for the switch. A node that has lost its log could otherwise be shown a branch from before version 4, where a later term needs no election entry.

A mark is now raised without a signature, which the model of the plan did not allow. I added that step to the model. Its random runs (20,000 for each case, sets of up to 12, with lost
counters and changes of sets) broke nothing. Exhaustive searches of 4 voters passed with one lost counter (3 entries, 2 terms), with one restore (2 and 2), and with disowning (3 and 2; 42 million states).
With the swap as it now is, the check of blame passes too (3 voters, 47 million states), and the random runs were repeated. The search across a change of sets outgrew 6 GB and was stopped, and the one of 4 entries and 3 terms was not repeated.

**A wrong guess.** I first let a node swap its tail for any log with a certificate past the point where the two part, since the old tail can then never be certified. That is safe in an even set. But the model's
check of blame failed: in an odd set that has forked, the liar can lower an honest voter's mark in this way, and then show its vote as proof against it. A swap now never lowers the mark. A snapshot of
the other history still can, and so can the confirmation of a wiped disk.

## One place for entries that must wait

Two rules need entries that may enter the log only with later ones: the swap, and a late date that the leader says is committed. I weighed three ways.

| way | why not |
|---|---|
| Have the leader prove first that its log covers the mark, then cut the tail | The log would not cover the mark meanwhile. The model shows that two crashes then leave nobody who can be elected. |
| Append in memory, and hold the sync back | Every vote needs a sync, so each would have to put the old tail back first. |
| Hold the entries aside, and apply them in one step | Chosen. It serves both rules, and the ledger needed no change: a batch was all or nothing already. |

## Stopping a process

A follower used to stop when its leader said that an entry which it refused was committed, or showed another root at a committed size. So one leader could stop every node.
Never stopping would be simplest, but a node with a wrong state would go on serving stale reads from it. So it follows the leader's log by hashes alone until a certificate covers the
invalid entry, and for a fork the leader sends a consistency proof.

My first version pursued every refusal, and the simulator stopped honest nodes with *true* certificates twice in 10,000 seeds: the liar sent certified entries under too low a term, and
with a certificate for others. Reading the code again showed a third way, a message that ends within a unit. Only a failure of `apply` itself, or a malformed entry under the same message's certificate, counts now.

## The bound on terms

The plan was a rate: 1,000 a second, unless a certified entry shows more. A node that was away while a liar pumped the term for a day would then need a day, or a new message with a proof. A ceiling by the
clock needs no state: a term is at most the number of milliseconds since 1970. A node whose clock is slow goes by the voters' median, as it does for dates.

## Two stories

The plan had the leader's two signatures count as its vote, which put them in the election entry, and had disownings signed. Neither is needed. With the proved liar counted as a disowner, one of two rivals is always held by too few and is
dropped; the model confirmed that. And a disowning is used only by the voter that asked, over an authenticated link.

The model drops one root entry in a step. A voter here asks about its last 256 at once.

The model has no unsigned tails, and those hid a halt. A false leader can give one voter a long tail of valid writes. By Raft's order that log is the best, so its voter refuses the others, who cannot give it a usable vote. Voting by marks alone
would fix that, but it changes who wins under crashes, and the elections' timing had been tuned for long. So pre-votes carry marks, and such a voter drops its tail. My first form of that also fired on a stale pre-vote, once in 7,500 seeds without a liar.

## What the simulator's faulty voter found

| seeds | what | fix |
|---|---|---|
| 2 of 400 | An entry node told a verdict that rested on the other story. It had skipped the look at the tree when the terms were equal. | It always compares roots. Mostly the certificate has the one that it needs. |
| 2 of 10,000 | Elections halted. The shorter story was committed, so its pre-votes carried no root entry, and nobody could prove the two stories. | A pre-vote always carries it. |
| 1 of 10,000 | A node that had followed a false leader ignored the true one for the whole term. | It follows the next claimant once it has given the first up. |
| 2 of 10,000 | The two stops above. | |

None of them was a fork. With those fixed, 100,000 new seeds passed. In them the liar won 36,202 elections and told 432,337 stories, 305,610 machines were restored and 86,392 cloned,
and 14,911 handovers were made. Once the faulty voter was stopped, the first write took 68 ms in the median, 0.8 s at the 99th percentile, and 2.6 s at worst. That run came before the fixes of the next section.

Fourteen weaker rules are planted as bugs, and a script catches each. Of the ten that were also tried against 1,500 random seeds alone, eight were caught, most by the tenth seed. The two that
only scripts catch are a vote that names no log, and a voter that disowns and stays in its term.

Under crashes alone, 5,000 new seeds each of the plain, regional, harsher, short-disk and switching runs kept the 2 s, with 1.5 s at worst. The worst waits when a leader fails between regions are
those of the table in protocol.md. One seed of the runs with unproven disks (200892) fails, as it does in 0.3.0: a node that stood, and whose requests were all lost, votes for another in that term from a peer's disk.
Its own campaign had ended with its start, so no harm follows, but the checker counts two votes.

## What a review found that the simulator did not

The liar does only what I thought of. Someone who read the code against the rules found more, and showed each with a script.

| what | fix |
|---|---|
| A fork at the switch. Of two election entries in one append, a follower committed only by the second's certificate, which a liar can leave out. | It keeps the larger. |
| Ledger time moved ten years. A late date counted as inherited from an earlier term, and was taken after 5 s without a commit, which a liar can bring about by claiming terms. | My first fix took it only if no quorum in touch lacked it. That rests on silence, and the liar silenced one voter in two ways. Now a second voter must say that it has the date. |
| A node that passed for a relay could strand a follower for a term, with writes past the leader's log, a made-up epoch, or by making it keep appends after a loss. | What rests on a relay's word is compared again, the leader goes on from any epoch, and it probes a follower that takes nothing. |

## What stays

- A dishonest voter can stall commits for as long as it likes, by claiming terms. Nothing proves that, so operators must cut it off.
- A false leader can answer a linearizable read, so any one voter can make it stale.
- A candidate that has just come from a snapshot has no certificate, and cannot prove old marks. I first reasoned that another voter could then always stand. That is wrong once the candidate has taken one more root
  entry, and the review showed a halt under crashes alone. Pre-votes now carry the voter's certificate, and the candidate borrows one. If every such certificate ends within its hole, the election waits until that is filled.

## What it costs on real nodes

With 12 voters on one machine at 25,000 writes/s, in three alternating runs, the p99 is 14.5 ms beside 14.4 under 0.3.0, and the nodes' CPU 546 µs a write beside 545. The worst wait is 84 ms beside 80 when the leader is killed,
and 481 beside 477 when it is stopped. All are within the spread of the runs, except for one kill that took 185 ms on a busy host. These figures include packs and checked reads.
The benchmark's linearizable reads fell from 386,000 to 175,000 a second, which we put down to [checked reads](checked-reads.md) without a separate run.
