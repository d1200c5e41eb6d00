# Results have types, and a client says that it sets fences

## The problem

Seven places in the SDK and the commands branched on the English of an error, and the leader guessed a client's release from the last two
digits of an expiry. The guess was wrong for one request in 50 of a client that picks any millisecond, and a late copy of such a request could
be saved behind a later write (`old-client-stray-copy`). Each of these began as a way to add a fact to a frame that an older release parses strictly.

## Options for a failure's kind

| option | result |
|---|---|
| New codes, such as 8 for an accepted loss | Rejected on reading the released SDK. It treats an unknown code as "may be saved", and finds an accepted loss only under code 6, so its feeds would hang there. |
| One more field at the end of the frame | Rejected. The released parser refuses trailing bytes and drops the connection. |
| Use the third field, which named the leader | Chosen. Only nodes of 0.1.0 filled it, and the released SDK reads it only under code 5, which has no detail. |

The reasons keep their words, since clients of 0.3.0 still read them. The new SDK reads none, not even from a node of 0.3.0. Against such a
node it waits at an accepted loss until its timeout and says "not now", and `status` shows a mending node as down with its reason. Both cost
time during an upgrade, and neither is a wrong answer. A reader of old words in one file would have spared that, and would have kept the habit alive.

A result of a write has no spare field, so "the earlier entry is lost" became a rule of its own, which a node gives only after Hello.

## Options for the promise of fences

| option | result |
|---|---|
| Give every request the strict rule, and delete the distinction | Rejected. That rule builds a map of subjects for each request on the leader's ordered goroutine, and costs a second commit to a backlog that holds repeats. |
| A field in the signed request | Rejected. It would change the entry and both verifiers, for a fact that matters only until the request is judged. |
| A second ALPN name | It needs no call, but carries one bit, and the members' clocks needed a carrier too. |
| A Hello call, first on each connection | Chosen. A node of 0.3.0 answers "invalid", which also tells the client that node's release. |

The entry node passes the promise to the leader in a last, optional part of its message. A leader of 0.3.0 would refuse that part, so it is
sent only once version 4 is in force. Until then, and for clients of 0.3.0, every request gets the strict rule.

The fence itself stays in the expiry's digits. It must reach every future leader, so it must be in the entry, and a false one costs only time.
We first kept the two rules as alternatives, as they were. But a client of 0.3.0 sets fences and says nothing, and it would have lost the
order across keys that a fence gives. So a fence now binds every request of its member.

## What still reads text

- `Proposal.At` looks at the end of a reason that version 1 stored in a row. That row is frozen, and holds the fact in no other form.
- A dial tells "no application protocol" from other TLS alerts by its words, since `crypto/tls` exports no type for a peer's alert. It only picks a message.

## What went with the nodes of 0.1.0 and 0.2.0

The list that was read in pieces, the check for a write that an old leader had overtaken, the follower that refers a client to the leader, and the node that
gives no credit. The fake nodes of the SDK's tests had been followers of 0.1.0 by default. Two tests leaned on that: one now has its followers keep a write until
the election, and the other bounds the resends to a lying node for each of three nodes.
