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

## Details that the manual leaves out

### What no vote can do

| rule name | refused |
|---|---|
| `one-member-controls` | Rules or a membership under which one member could pass a proposal or block the rest. Fewer than 3 members. A node set in which one member owns more nodes than the set can lose. |
| `set-size` | Fewer than 3 voters or more than 64; more than 192 nodes that are not retired. |
| `gives-up-protection` | A change of voters after which the set would no longer bear a dishonest member, without `--unprotected`. |
| `member-owns-nodes` | A voter or observer whose owner has left. |
| `name-taken`, `key-taken`, `node-retired` | A name or key used before; a member's oldest revoked keys are forgotten once it has had 49 keys. A retired node never returns; its address may be used again. |
| `no-report`, `bad-report`, `platform-not-accepted`, `code-not-accepted` | A node without a genuine report from an accepted platform, of an accepted code version. |
| `owner-signature` | A node that its owner has not signed for this ledger. |
| `bad-key`, `unproved-keys` | A member's card that both of its keys have not signed. From version 3 of `apply` that proof must be on the ledger before the proposal, and `propose` writes it first. The holder of a card without that proof makes a new one. |
| `nothing-accepted` | Dropping every accepted platform key, or code version, in one proposal. |
| `apply-version` | A version of `apply` that is not higher, or that an accepted code version cannot run. What a code version can run must be on record before the proposal that relies on it. |
| `would-halt` | Dropping a code version or a platform key while a change of voters is proposed with it, waits or is under way. |
| `wrong-class`, `member-present`, `member-succeeded` | A successor of another class, or for a member that has not left. New keys for a member that has a successor. |
| `not-history`, `too-many-ranges` | A loss of entries that are not yet written. More than 1,000 separate lost ranges. |

### Protection and leavers

A proposal that would take the voters from a set that bears a dishonest member to any other is denied (`gives-up-protection`), unless it says so with `--unprotected`.
In an action's JSON, that is `"unprotected": true` under `nodes`. Every member then sees it among the steps of the proposal.
The rule is checked again at the deciding vote. It goes by the set in force, or the one to which a transition has begun. So the flag is needed again while an
unprotected change only waits, and is not needed once the protection is gone.

The node of a member that has left does not wait for a joiner. The leader first moves to the present set without that
node, and goes on to the target when it can. From version 4 of `apply`, that interim set must bear a dishonest member if the target does.
If it would not, the leaver's node stays a voter until a joiner is ready, or the members vote for another target.

A proposal to remove a member shows the bills that it holds, its open credits and the documents that await it. If they cannot be read in time it says so, and the vote goes on.
It does not count bills that others hold, even those that the member issued or that are to its order.

### The guards

The ledger does not record what each node runs or holds, so `apply` cannot check that. The leader does: it answers "not now"
(`would-halt`) to a deciding vote in these cases, under every version of `apply` and however the vote was sent. Send it again once the cause is gone.

- It drops a code version or a platform key, or raises `apply`, and the leader cannot see a majority of the voters that would go on.
  During a transition that holds for both sets. A node that is down, still catching up, or cut off from the leader does not count.
  If only the leader's links are at fault, stop that node or have it pass the lead on.
- It shuts out the leader itself, and none of the voters that would go on reaches such a majority.
- It raises `apply` past what the leader's own release can run.
- It removes members, and those that have left would own more of the present voters than the set can lose.
- It admits a node, and the roster would pass 3 MiB. That takes about 14,000 nodes in the ledger's life. At 4 MiB no client could read it.

Versions 1 and 2 pass a change of members or rules as soon as it meets its own kind's rule. If such votes could fail another rule that it bears on,
`propose` sends nothing, and says why. Put version 3 in force first. Or make the rule for `rules` as strict as all the others together,
and then the one for `member`. The default rules are all alike, so they never meet this.

The leader answers such a proposal with "not now" (`weaker-rule`), from any program, while a code version is accepted that cannot run version 3. If one is open, `proposal ID` cautions about it,
and the leader declines a deciding vote that fails the other rule. It can gather the rest under version 3, unless that vote drops a code version and so lapses it.

Nor does the leader begin a transition to a set that has no majority without its nodes that are shut out.

`vote`, the SDK and the gateway also ask the nodes before they cast any yes. If a proposal drops a code version or platform key, raises the version of `apply` or accepts a loss,
they wait for every node, retired ones too, and what one has not said within 3 s counts against the proposal. Otherwise they wait that long for a node that no other hears only if the new voters need it for a majority.

For `history-held`, a node that does not answer may hold a missing range, unless it has retired and the connection to it fails outright. So may a retired node that runs, but is too damaged to say what it holds. `few-keepers` applies only while some node sets `keep_bytes`.

### Repeating a change of keys

`key add` of the same folder, and `key rotate --replace NUMBER`,
give the first receipt at any time, but `key add` refuses a folder that holds a governance key or has been rotated. Without `--replace`, a rotation after one that has finished is a new one. The old key works until the new one is stored, except
that a member with 16 keys has it revoked first. These commands need only the governance key, so `key rotate` also mends a profile that has lost its writer key.
If a folder's key has been revoked since, `key add` says so beside its first receipt (`"revoked": true`). One program at a time may change a profile:
beside another, even a paused one, these commands, `key adopt` and `found install` exit 3.
