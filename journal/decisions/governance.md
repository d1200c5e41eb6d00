# Governance: one roster, one check

## The problem

A vote can change members, rules, nodes, platforms and code, and no combination of those may hand control to
one member. Checking each kind of action for its own dangers would miss the combinations: removing a member
turns "11 votes" into unanimity, though no rule changed.

## What was built

Every vote goes through `Roster.amend`, which makes the change on a copy and then checks the *result*, whatever
led there. The genesis goes through the same check. These were choices by argument; no rival was built or timed.

| choice | instead of | why |
|---|---|---|
| An action has several parts, and needs every part's rule | one kind for each proposal | A member that owns a node could not leave in one step, and the two proposals would lapse each other. |
| A change of nodes is a difference from the intended set | the whole target set | Two open proposals with whole sets undo each other silently: the second puts back what the first retired. |
| A lapse is worked out from an epoch and a deadline | an entry that closes proposals | No entry has to visit every open proposal, and nothing has to run on a timer. |
| Proposing is not voting | an implied yes | The tally is exactly the vote entries, which is simpler for an auditor. |
| The id is the first 8 bytes of the hash | the position | It is known before the write, so a retry gives the same id, and a client can check a node's copy against it. |
| The roster is one row of JSON | a row for each member and node | One immutable value can be shared by every goroutine. Changes are rare, and limited to 120 a minute for each member, with at most 32 revoked keys kept. |

The genesis takes 6,306 bytes with 12 members and 7 nodes, 22,441 with 50 and 25, and 36,805 with 50 and 64,
so JSON fits the 65,535 of one entry and no binary form was needed.

## Ways in which one member could still have blocked the rest

Both come from checking an action again when it passes.

- Keys must be unique, and a member adds writer keys alone. So it could have read a newcomer's key in an open proposal, and
  added it as its own. A new writer key now comes with a signature by that key.
- If addresses had to be unique, it could have moved its node to the newcomer's address. So they need not be: peers know each
  other by key. That also lets a replacement take a dead node's address.

## What must not reach the state

A proposal that is invalid when it has its votes is stored as rejected. The row holds the rule's name, not its sentence,
since rewording a message would otherwise change the state digest between releases. For the same reason no rule reads
`MaxApplyVersion`. Each accepted code version records which `apply` it can run, and a vote cannot pass that.

## A wrong guess

The first check was that at least one code version and one platform key remain. While writing a test of the warning for
`propose code --add 9.0 --remove 0.1.0`, it turned out that this was valid, and that nodes cut their links as soon as a peer's report
stops being accepted. The deciding vote would have stopped the ledger, and with a mistyped platform key nothing could have undone it.
A proposal must now keep one of the versions and keys that were accepted before it. Dropping the version that most nodes
still run remains possible in two steps, because the ledger does not know what runs; `vote` asks the nodes, and declines. [governance-version-2.md](governance-version-2.md)
has what that guard missed.

The time of an idle ledger stands still, so a proposal past its deadline would have shown as open until someone wrote. The client now
judges it by the leader's clock, as a vote would be judged.
