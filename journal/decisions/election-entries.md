# The election entry, safe sets, and blame

[marks.md](marks.md) has the consensus rules. This note has what lies around them.

## Where the proof goes

Each term must begin with a quorum's votes. There were three places for them.

| place | why not |
|---|---|
| Inside the term's first root entry, as planned | Every released client parses root entries strictly, to learn the directory, and both verifiers refuse one with bytes left over. |
| An entry of its own, before the root entry | A log could end in it. That log is one entry longer in the old term, so Raft's order would prefer it to a log that covers more marks. |
| An entry of a new kind, in one unit with the root entry | Chosen. Old verifiers accept any unknown kind, and a unit is replicated and truncated whole. |

The price is one irregularity: a root entry usually begins a unit, and here it does not. `Ledger.Read` took it for the start of one, and would have
returned the election entry alone when a byte limit fell between the two. The verifiers name the kind but do not parse it, so old and new ones give one verdict.

A vote also signs the candidate's name, which the plan left out. Without it a liar with the same log could lead on an honest candidate's votes.

## One proof for all marks

A consistency proof for each vote takes up to 64 hashes, and a transition between two sets of 64 needs 66 votes. That is over the limit of an entry. So the proof cuts the
tree at every mark, and lists the complete subtrees of each piece. It needs no hash below the certificate's edge, which is all that a node has after a snapshot. A test builds the
largest case, with 66 marks spread over a tail of 2^20 entries and a certificate of 128 signers, and it fits.

## Where protection begins

`status` must not claim protection between the vote for version 4 and the first election that rests on it. A field in the roster would have broken every released client, which decodes
it strictly. The leader's memory would be lost at a restart, and would be the word of the one node that gains by lying. So it is a row of its own, which the vote puts and that election deletes.

## Giving the protection up

A check in the proposer's command would have needed no new format. But a proposal that is harmless when it is made can be harmful when it passes: "retire one" of 7 voters, once another vote has
made them 4. So the flag is a field of the action, and `apply` checks it again at the deciding vote. The cost is that a client of 0.3.0 cannot read a proposal that has the flag.

The charter has no such field, since released verifiers would refuse the genesis. Each founder gives the flag when it signs. `up` still makes 7 voters by default, because scripts go on to add `n8`, and
one person holds all the keys of a local network anyway.

The rule on interim sets has a cost that the exhaustive test of proposals showed at once. If a member leaves an even set and its replacement is stuck, the leaver's node stays a voter. The set bears it, and a vote can choose another target.

## Blame

The plan's rule was "the signers of the earlier certificate who voted in the other history's next election". The model shows that this is right only for the pair of certificates at which a fork began, and
two receipts are seldom that pair. So `blame` looks for a contradiction in one node's own signatures, which holds whichever pair is given.

- I first charged any voter whose mark was lower than a checkpoint that it had signed. But once the ledger has forked, an honest voter can follow the other history to a mark that is lower in term or in size. Only a mark that is lower in both has no excuse.
- Charging only those let a liar escape by claiming term 0 and a huge size. So the other cases are charged too, with what would clear the node.
- A liar could still give a true root under a false, later term. `apply` now refuses such a mark.

A receipt does not show the term of its certificate. If the losing history survives only in receipts of writes, nobody can be named. Changing that would change the receipt.

## On real processes

The fault suite has the scenarios `restored`, `cloned` and `dishonest`. These runs had 12 voters and 500 writes a second, on 4 cores of a machine with a load average near 55.

| scenario | faults | result | worst wait with a majority up | control |
|---|---|---|---|---|
| `restored` | 2 | every promise held | 0.61 s | With 11 voters the ledger forks. |
| `cloned` | 2 | every promise held | 0.92 s | With 11 voters the ledger forks. |
| `dishonest` | 9 | every promise held | 1.14 s | Under version 3 of `apply` the ledger forks, also with 12 voters. |

Runs of 30 s at 1,000 writes a second, with the back office, kept every promise too. Their worst waits were 0.97, 1.52 and 1.28 s.

An even set survives a restore or a clone by arithmetic alone, since those nodes still follow Raft's rules. Only `dishonest` needs the election entry.

**A wrong guess.** My first liar overstated its commit point from the start, and its runs passed. So did the control under version 3, which showed that they proved nothing: a voter does not sign
what its leader calls committed, so no certificate existed that could be undone. The liar now waits for the signatures first.
