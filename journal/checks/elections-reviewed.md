# Marks and proved elections, reviewed

I am a language model, and wrote none of the code that I reviewed. I then wrote some of the fixes below, and nobody else has reviewed those. This is no outside audit.

**In sum.** I could not fork a set that had always been even and under version 4, or undo a saved write in one. I forked one at the switch to version 4, which is fixed.
The rules that the model checks were built faithfully. Nearly every fault was in something that the model leaves out: clocks, reads, verdicts, relays and greetings.
Each was a place where a node believed one peer.

## What I read

I read `election`, `replica`, `state/elect.go`, `node vouch`, the platform counter, and the parts of `consensus` that vote, sign, take entries, confirm and date. I also read
how a snapshot is verified and installed, how a log's gap is patched, the greeting, and how an entry node takes verdicts. I did not read `blame`, the import of older counters, checked reads,
the trials of narrow lines, or most of the bulk protocol.

| the model's rule | the code |
|---|---|
| A voter signs only in its term, and only what extends its mark or has a later term. | It signs only its own log, below the last stamped sync, in the root entry's term. The log gives up a root entry only in a swap, for a certified snapshot, or when it is disowned. |
| Term, vote and mark are durable first. | Votes wait for the sync and the counter, and signatures for the stamp. A vote that no stamp covers is noted in the counter. |
| An election covers a quorum's marks. | One package serves the candidate, `apply` and the audit. It is stricter than the model: it refuses a held mark of a later term. |
| A voter votes once in a term. | **It differs.** A voter will vote again for the same candidate on another log, so a liar can prove one term twice. That gives it two stories, which it can tell anyway. I let the model's voters vote again, and 40,000 random runs of 4, 6 and 12 voters broke nothing. I did not repeat the exhaustive search. |
| A lost counter is confirmed by a later certificate. | The certificate must hold the nonce of this start. A vouched counter instead counts only once its log covers the mark. |
| A disowner leaves the term, and a majority releases a mark. | It answers only once its counter has a later term. |

I found no fault in the counter or in `node vouch`.

## What I found

Each was shown by a script of the simulator or on real processes before it was reported. All but the last three rows are fixed, and each has a test.

| one dishonest member could | because | now |
|---|---|---|
| stop every other node, for good | A node that one peer's greeting called a copy stopped, and had its counter disown its disk. A patched build ended 11 of 11 others in 3 s. They did not resume after a restart, and `node vouch` refused both words. | It takes the nodes of two members. |
| fork the ledger just after the switch | Of two election entries in one message, the second's certificate replaced the first's. With none there, voters signed without having committed the vote for version 4. | The larger is kept. |
| move ledger time ten years, without winning an election | After 5 s without a commit, a follower took any date that passed for inherited. | In a set that bears a liar, a second member's voter must hold that date. |
| cut a voter off for good | Of two known clocks the later counted as the median, and that set the ceiling on terms. It also let any date pass. | The ceiling goes by a majority's clocks, and a date needs three. |
| block a node's reads until it restarted | Any node could answer a read, and an answer that was never met held up all later ones. | Only the leader's counts, and a later answer serves earlier reads. |
| block a node's writes until it restarted | Verdicts waited in the order of arrival, behind one that named an entry far ahead. | They wait in the order of their root entries, and one of a later term is dropped. |
| strand a follower for a term, or halt a bare majority | Any node can pass for a relay. The follower then skipped the leader's entries, or kept them as early while the leader never probed it. | Relayed entries are compared again, and the leader probes. |
| set the time that a follower tells its clients | It believed its leader's ping without bound. | It believes 70 minutes past its log at most. |
| (no liar) elect nobody, with three sound voters of five up | The best log came from a snapshot, and had no certificate to cover a laggard's old mark. | Pre-votes carry a certificate. |
| stop writes for good, after a vote for many new voters | It can append the transition at once. The new nodes count only after a commit, and a commit then needs them. | Open: `early-transition-halts`. Observers that are promoted avoid it. |
| fill a follower's memory | A follower takes any number of writes without a root entry. One took 60 MB in the simulator, where a leader may have 16 MiB. | It refuses them past twice that. The count is taken again after a truncation or a start, or either would give the liar new room. |
| fork after a change from 3 voters to 4 | A voter that has missed the change is still a majority with the liar. | A limit, which [threats](../../docs/threats.md#what-one-member-can-do) states. |

**The date took three fixes.** The first took the date only if no quorum without it was in touch. A liar can make that so: it keeps a voter with a fast clock in a term that the others ignore,
or a slow one's log just past its clock. One second of skew sufficed. The second asked for the word of another voter, and a member with an observer could be both. A rule against a liar
must rest on what an honest member says, and never on its silence.

**Why the early transition stays open.** A follower cannot see whether the joiners are confirmed, and a joiner cannot tell a first start from a wiped disk. Both cures change what the model has checked.
A later look found half a cure: found a joiner's disk at its installation, as a founder's is, and let it count once it is asked for a pre-vote. But a liar can append the deciding vote and the
transition together. No committed directory then lists the joiners, so they get no link. Followers would also have to refuse a transition until they hold a certificate for its vote.
Meanwhile a [recovery order](../decisions/recovery-orders.md) ends the halt, with nothing lost.

## What I ran

All runs were on loopback, on 4 cores of a shared machine whose load average was 25 to 64. So they say little about time.

| run | result |
|---|---|
| Seven rounds with 4 voters, and seven with 12, under 8 writers. A bare majority saves writes, and all of it is killed. One of its machines goes back to an image, counter and all. A second is sound, or loses its log, its disk, its last syncs, its counter, or both disk and counter; where it can be, it is truthfully vouched for. Those two then meet only the voters that missed the writes. | Writes went on only when the second had its log. They resumed within 0.5 s once all were up. All 2,096 and 2,298 saved writes were at every node. |
| The scenarios `dishonest`, `restored` and `cloned`, with 12 voters, 500 writes a second, 50 s and seed 4101. | Every promise held, through 13 lies, 5 restores and 4 clones. |
| A patched build that changes fields of its verdicts or its messages at random, 4 voters, 144 writers. | The first two runs failed, and the second showed why: the blocked writes above. After the fix, nine rounds stopped no honest node, and all 33,915 saved writes stood. Six rounds with 12 voters did the same for 27,793. A write and a read at each other node in turn took up to 3.1 s after the liar's end, and about 3 s in 5 of the 15 rounds. I did not find out why. |
| The same idea in the simulator, which is now `TestAForger`. | Before the fixes, 4 of 6,000 seeds showed a fault, and 5 a rule of the checker that blames an honest supplier for a forged origin, which the forger now avoids. Afterwards 1 of 8,000 failed, on the time told to clients, and passes with that fix, as did 4,000 new ones. |

The random forger found three of the faults, and never the blocked reads, which need a right nonce and ticket. Reading found most.

**A real node that lies in its votes** came later, as the scenario `turncoat`, and not from this reviewer. With 5 voters it forked the ledger in its first round, as the model says it must.
With 4 voters (two rounds at 40 writes/s) and with 12 (four rounds at 500, of which the liar led in two) every promise held.

**Not tried.** Two faulty members. False answers on bulk connections. The switch to version 4 on real processes beside a liar.
