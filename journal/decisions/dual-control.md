# Dual control: the second key signs the write itself

## The problem

Tried as a bank's clerk would, any writer key or the gateway's one write token could give a bill away. A bank needs keys that are limited to
some events, and a second person for the events that move value. Both must be enforced by `apply`, must show in a receipt, and must cost
a member that does not use them nothing.

## Where a write waits

| option | for | against |
|---|---|---|
| A detached signature inside the write's payload | One entry. Other members never see a write that is not approved. | The waiting write must be stored somewhere. A gateway keeps no state, and two gateways, or a gateway and a command, would not see each other's. Nodes check a second kind of signature, outside the batch check. A signature that has been given cannot be taken back. |
| A second signature on the request | Cheap in a batch. | It changes the seal, and so the entry's format and every verifier. Requests expire within 30 s, and people are slower than that. |
| An entry "approve 17" that carries out a stored write | Small. | The entry that moves a bill would not name the bill. Histories, feeds, receipts and every reader of entries would need the state to understand it. |
| **The first key files the write. The second key signs that same write, with both keys' numbers added.** | See below. | Two entries. Other members can read a write that waits. |

We chose the last. The entry that moves the bill is an ordinary transfer, so histories, feeds and the check of a document needed no change. There is no new kind of
signature, so a key in a token approves as it writes, and approvals share signatures in batches. The waiting writes are an index of the state, which any gateway can list.
Replay needs no mechanism: an instruction's id is a hash of its write, and that write names a version or a reference, so it is saved once.

The id has 80 bits, which a dishonest clerk could make collide. That gains nothing, because the row holds the whole write, never changes it, and is never deleted.

## What we had not foreseen

**The clerk's repeat.** The saved write differs from the clerk's by its approval, so the node called the repeat a conflict. That would be a false "refused" for a transfer that
had happened. The client could read the instruction after every conflict, but that would slow members without controls. The node already has both bodies in hand, so it
now answers `other-approval`, and only then does the client read the instruction and ask for the receipt. Two checkers who approve at once are served in the same way.
The race in `internal/lab/faults/rivals` then showed that this went too far: a clerk who approved its own instruction just after a checker had was told "saved", where a moment earlier it was refused. The client now keeps that refusal.

**A loop of retries would undo a cancellation.** Callers repeat a write that is "not now". So an instruction has versions like any document, the automatic filing always names version 0,
and only `renew` files it again.

**A demand for `bill.transfer` alone would guard nothing,** since an endorsement, a release and a presentation can each part with the bill. The demand covers all of them.

**A new key** would have had no limits. From a member's first change of controls, a new key has none of the rights. A rotation moves the limits in one write, so that no profile has two fit keys at any moment.
Both keys are checked at the approval, and not only at the filing, so revoking a stolen key also stops what it filed.

## The gateway's log

The gateway's ordinary log drops lines when it cannot keep up, which will not do for a record of who did what. The log of writes is a file of its own, and a write is sent only after its line is there.
It begins with the first named token, so a gateway with none pays for no line. Syncing each line would add a disk's wait to each write, and the ledger already records the key, so we do not.

## What it costs others

The rules had already looked up the writer in the roster. They now test one pointer there. Rows, entries and the roster of a member without controls are the same bytes as before.
An approved write reads its instruction's row in order, and not ahead, since finding that row's key ahead would mean parsing every write twice.

We measured dual control and [offers](offers.md) together, on traffic that uses neither: 02074edd against the same commit with both changes taken out. The state's benchmarks ran
alternately, 23 times each, with `-benchtime 1x -writes 30000 -bills 10000`, on 16 cores of a machine whose other cores were busy. The table gives medians and ranges, in ns for each write.

| benchmark | without | with |
|---|---|---|
| `Drain/batches`, the leader's processor time | 8,612 (6,728 to 10,195) | 8,644 (7,777 to 10,950) |
| the same, in order | 632 (358 to 878) | 625 (450 to 908) |
| a follower's processor time | 5,318 (4,003 to 7,620) | 5,329 (4,179 to 7,082) |
| the same, in order | 548 (452 to 686) | 565 (444 to 669) |
| the same, ahead | 1,621 (1,425 to 2,003) | 1,821 (1,381 to 2,032) |
| `Ahead`, which is parsing and the rules on one core | 662 (593 to 997) | 676 (602 to 1,140) |

Every difference is inside the noise, so we also counted instructions of `trade`'s `BenchmarkApply` under Cachegrind. A record takes 113 more, an issue 198 and an endorsement 226.
They are spread over a dozen tests of new fields, and fit the 14 ns of `Ahead`. That is about 0.3% of a follower's time for a write. It is work ahead, and not work in order.

## Finer points

A revoked key keeps its limits for a later `key rotate` while at most 16 of the member's keys have any. Under version 4 it keeps them only until the next change of controls.

To present or certify a bill that has changed since the filing takes a new reference. Cancelling an instruction also ends its drafts. A token with `--governs` takes no other flag, since it could lift its own key's limits. While the gateway cannot read a token's file, it answers 503 with the rule `tokens`.

The events on an instruction:

| `instruction …` | who | needs | effect |
|---|---|---|---|
| (the write itself) | a key that may write it | the other rules allow it now; it needs approval | The client files it as an instruction, `waiting`. The document does not change. |
| `approve` | another key, which may approve it | waiting; the key that filed it is live, and may still write it; the other rules allow it now | The write is saved, and names both keys. The instruction is `approved` for good. |
| `cancel` | the key that filed it, or one that may write or approve it | waiting | `cancelled` |
| `renew` | a key that may write it | waiting or cancelled | `waiting`, as filed by this key |
