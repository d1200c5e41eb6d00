# Version 2 of the rules of governance

## The problem

Tests on real nodes, and a search through every order of a few proposals, showed votes that did what nobody was told:

- Two guarded votes halted the ledger. One counted a wiped node that was still catching up. The other dropped the platform keys of
  n4 and n5 and retired n2 and n3, and the leader moved to n1, n4 and n5 before its links to the last two had closed.
- A proposal that a later vote undid in part was recorded as lapsed, while the rest of it retired voters or expelled a member.
- An expelled member's node stayed a voter for as long as some other change waited for a joiner.
- One proposal could drop a release, accept it again as supporting version 2, and put that in force.

The choices below were made by argument and checked by the search. No rival was built or timed.

## Where a ledger's first version is written

The charter has an optional `apply_version`. Without it the version is 1, so an old genesis keeps its bytes and its id.
Taking the lowest `apply` of the charter's code versions would have needed no field. But people edit charters, and an old one
that says 2 there would have changed its rules on an upgrade.

## What `apply` can know about a halt

| option | verdict |
|---|---|
| Record each node's platform key and code at admission, and count those that a drop leaves | Nodes move to new keys and releases without a write. The record would be stale, and would refuse the last step of every upgrade. It would take a new kind of write at each start. |
| Refuse a drop in the same proposal as a change of voters | Not enough. Two proposals, decided a moment apart in either order, do the same. |
| Refuse a drop whenever the result has a change of voters pending, and let a drop lapse open proposals | Chosen. |

The second half closes a race that no guard in a client can see: two members cast the deciding votes on two drops at once, and each
guard finds a majority. It uses the roster's epoch. A field of its own would have lapsed fewer proposals, but the released
SDK refuses a roster with a field that it does not know, and every upgrade has a drop.

The guard now judges the roster that the vote leads to, not the action's lists. So it also sees a node that an earlier vote
shut out, and it no longer takes a release that is dropped and accepted again for gone.

## A proposal that is undone in part

Undoing the rest too would take back an expulsion. Refusing the later vote would leave no way to give up one dead joiner of three.
So the effects stay as they were, and the record changes: a proposal lapses only if nothing of it stands, and otherwise ends as
applied, naming the vote that took some of it back.

## A leaver's node

The first design put an interim set into the roster as the target, with the real target behind it. It fails when voters are dead:
of five, with two dead and being replaced, the four that remain after an expulsion have no majority, and the interim set blocks the
replacement that would have worked. So the roster stores nothing new. `NextSets` lists what a transition may go to, and the leader
takes the first that is ready. The price is a second transition, and a smaller set for a while, when a leaver's replacement is not
ready at the deciding vote.

## The vote that raises the version

The relabelled release is a fault of the very vote that leaves version 1, so a check that begins with version 2 would never have run on
the ledgers that need it. The deciding vote is therefore held to the version that it puts in force. No stored ledger changes, since a
release without that version stops before such a vote commits. The new checks come last, as a rejected proposal's row names the first
check that failed.

A first idea was to forbid ever raising what a release supports. But the released `propose code --add` records 1 unless it is told
otherwise, so many members will have to correct that. It takes a vote of its own, and the guard asks the nodes what they really run.

## Evidence

- 40 seeded histories of 80 steps under version 1 write the same rows, after every step, as the last release does.
- The search visits about 11,000 states in 8 small worlds, in about 12 s of CPU. With three proposals voted on one member at a
  time it had 13,773 states in one world and took 27 s, so that runs only with `-thorough`.
- The test of the wiped node first relied on a long catch-up. With 100,000 entries, not 600,000, it passed on the old code too.
  It now cuts the node off from its peers until the vote has been tried.
- Five nodes of the last release were killed under 20,000 writes/s. They came up on this build in 0.9 s, and were raised to version 2 under
  10,000 writes/s, with a longest wait of 53 ms. All 116 old receipts verified, and the export of 475,996 entries passed the audit.
- Upgraded one at a time under 5,000 writes/s from a client of the last release, five nodes failed no write. The longest wait was 3.5 s.
  While the third node restarts, neither build has a majority.
