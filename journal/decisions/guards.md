# Guards: a late copy is stopped by a number

**Problem.** A client gives a write up, and a copy of its request is still under way. That *stray* must not be saved behind the client's later write on the same subject.
Release 0.5.0 used *fences*: the last digits of an expiry marked a request, and the expiry itself ordered it. An expiry is shared by all clients of a key, has 20 marks in 100 ms, and was remembered in a
bounded table for each member. Each of those three facts became a bug, found on real nodes:
[expiries ran ahead](../bugs/client/core8-cancelled-writes-push-expiry.md), [one client starved another](../bugs/client/core8-fences-starve-second-client.md), and
[a key held off its own revocation](../bugs/client/core8-fences-block-revocation.md).

**Decision.** A client draws an id and numbers its requests. Both travel unsigned and stay off the ledger. After a timeout, its requests on the stray's subjects sign them, and are *guards*.
`apply` writes a guard's number to one row for each key, client and subject. The leader stops that client's lower numbers there. [wire.md](../../docs/wire.md#stray-copies) has the rules.

Only the two kinds of row are frozen in version 6. `apply` never turns a guard down, and reads no time for it. When the leader looks, and what it stops, is policy.

## What a row holds

The design study had one row for each key and subject, with up to 16 clients in it. Items were dropped by ledger time, and a seventeenth client was "busy".
It rejected a row for each client, because anyone could then add rows without bound. We built that rejected option:

- Any member can already add rows without bound, one for each record or reference. A guard adds at most one for each row that its write names, so the rate is of the same order.
- A full row lets one client block another, which is the bug that we set out to remove. With a row each there is no such state.
- Dropping items ties a frozen rule to ledger time, which a vote can now take back.
- The row is one varint, where the study's needed a list, a merge and a pruning rule, and `apply` needed a way to refuse.

The price is that marks are never deleted. One takes about 40 bytes, and honest clients leave one for each subject on which a process has had a timeout. The study's rows were never deleted either,
but a restarted gateway would have used its predecessor's. For the same reason a client keeps its id for life. So the guards of one process can be linked, which key numbers nearly allow anyway.
The number is the microseconds since the client began, so it does not show how much that client writes.

## The ordinary write

It carries 10 to 16 more bytes to the node, and none to the ledger. The leader looks up its key's *horizon* in a map, as it did the member's fences. The horizon is a row too, so that a leader which starts from a
snapshot has it. Only a request that expires by then is searched.

The study stopped a whole request if any of its subjects was marked. A request can name 100,000 rows, and a thief could set the horizon far ahead, so that search would have stalled the leader.
Now a write's own subjects are searched in its turn, and only the document of each write behind it. If a guard has saved such a write, it has marked that document.

## When a client forgets

By the committed ledger time, which each pulse now carries. Dates can leap and fall back under version 6, and a client that went by them would forget a stray that then came back to life.
The same field tells the client that version 6 is in force, with no further round trip.

## The vote

A stray from before the vote has no number, so no guard can stop it. We weighed three ways:

| way | against it |
|---|---|
| Keep fences for requests without a number. | The new client would need fences and guards at once around the vote, and old clients would keep the three bugs. |
| Let old clients write without fences. | They would lose their order silently. |
| **Save no new write of a client that counts on fences, unless it has a number.** | Clients of 0.5.0 must be upgraded before the vote. |

With the third, every such stray dies at the vote. A new client signs its writes again with a number, at the cost of one round trip. An old one is told to upgrade, and its repeats still get their receipts.
A client that never promised fences is not affected.

## Rejected in the study

- An id in every entry links all of a member's desks.
- One counter for a client, without subjects, lets each guard stop the whole backlog.
- Guards in memory are missing at a leader that starts from a snapshot.

## Limits

Separate clients have no order. A draft is signed before its client has strays, so it is never a guard. A lying entry node can strip the unsigned number.
A thief with the same key can read a guard's id off the ledger, and so close a subject to that one client until the key is revoked.

## Checks

`TestWithStrays` adds clients that give calls up, and requests that are held for up to 3 s, to the simulator's random faults. A third of its ledgers vote guards in on the way.
It catches each of four planted bugs within 110 seeds: no guards, a mark that stops only its own write, a horizon that is not stored, and a vote that frees the fenced strays.

Its first 4,000 seeds found two more faults of *fences*, in 3 seeds, and none of guards. Nodes take a fence to expire within 30 s of ledger time. When the voters' clocks are wrong, a client's entry node can date it later.
The leader then ignores a fence that lives for over a minute, and a node that restarts assumes too short a life for those in its store. In 1 of the next 1,500 seeds such a fence held clients off for over 20 s.
Release 0.5.0 has the same code.
To honour such fences would let any client close a subject for as long as it likes, so they stay in the known issue `fences-under-version-5`. The test excuses a stray or a wait only before guards are in force, and behind such a fence.

A real network of 0.5.0 was twice upgraded and voted to version 6 under the fault suite's load and faults, and every promise held.
