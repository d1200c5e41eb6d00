# Checked reads: a second member's node agrees

## The problem

Rows, lists, a member's feed and refusals came with no proof, so one operator could tell a bank that it held a bill. One answer with a size past the ledger's
end blocked a profile's reads at every node. Two tests that were expected to fail showed both. Going through every answer that the SDK takes showed more:

| on one node's word | what a liar could do |
|---|---|
| a refusal, even at the member's own node | The leader could refuse any write. For a conflict it gave only a position, and the entry node never checked that this entry had used the version. |
| "invalid", and the leader's "forbidden" and "not found" | End any read at once, the first two as "refused". |
| an accepted loss | Have a feed's reader skip events, while the honest nodes were busy. |
| the pages of a history, and whether a drawing was late | These were stale reads inside a linearizable call. "Not late" lets a bank pay. |
| the size of a denial | Block the session, like a read's. |
| the key of a write that shared a signature | Blame another of the member's keys. |
| the leader's clock | Show a proposal as lapsed, or a credit as expired. |
| who leads | Clients went by the highest term. Any follower could name itself leader, and then got, and dropped, all members' writes. This one was found by a test that was written for reads. |

## The decision

A profile trusts its own member's nodes, and those that it lists. Any other node's word needs a second member's. Signed statements would have added a format to both
verifiers. A Merkle map would slow every write, and prove neither freshness, feeds nor refusals.

One type, `crossCheck`, finds two nodes that agree. It knows nothing of the answers: a `matter` has two methods, `read` and `agree`, and there are four of them. Each of its two
seats runs the SDK's ordinary loop for a question, so a checked read leaves a dead, paused or cut-off node exactly as any read does.

**Rows must be equal at one size.** The plan was to accept equal rows whatever their sizes, and to ask again only if they differed. But then nobody vouches for the position:
with the lower one a liar dates true rows too early, and with the higher one it blocks the session. So the node that is behind always answers again at the other's size,
and the bytes are compared. Under load that is often a third call, which needs no round with the leader.

**Nodes keep their recent states for nothing.** The plan was to hold a view for a second after each read. The log of versions already has the value that each change replaced, so the
trailer now only lets go of committed batches 2 s later, or 64 MiB. No read does any work for that, and no clock is needed, since batches carry ledger time.

**A feed is asked in turn, not at once.** The first design asked two nodes together. But a node that is cut off rightly says nothing for the whole wait of up to 30 s, and would have held up the other's page.
So the first node is polled as before, and the second is then asked for the same page. That needs no new call, so it works with nodes of 0.3.0. A liar could still have ended each page after
one event, so a node whose page covers less than half of the other's is passed over.

**A refusal is sent again, not tried.** A call that only tries a write would spare the leader, but nodes of 0.3.0 lack it, and there would have been two mechanisms. Sending the refused writes through a second node
works everywhere, and saves the write if the refusal was made up. A refusal costs the leader twice. Saved writes of the same request do not wait for it.

**The entry node reviews with the leader's code.** `DryRun` is a scratch machine whose store is a view, and whose one write counts as out of order, so it is never saved. A node that trails does not wait to catch up, which would
hold back the receipts in the same reply. It calls the write cut short, and the client's next copy finds it further on.

**The session takes only sizes that are vouched for.** The plan was to let a bad size in, and to replace it by a linearizable read once a node could not reach it. That needs the profile to tell
receipts from claims, or it would also forget a receipt that a restored network had lost. It needs a way to lower a number that several programs share, and meanwhile the gateway would have
handed the bad position to its callers. Keeping the size out is less code: a stale read at an untrusted node needs a certificate that is no shorter, and reads that come together share the call for it.
A session that was spoiled under an earlier release must still be deleted by hand.

**"Not now" stays one node's word.** A second node cannot confirm it: it may rest on the leader's clock or pace, and sending it again could save it out of order. Nor would that help, since whoever has
seen a signed request can pass it on until it expires.

## What it costs

Seven voters, the reader and the writer shared 4 cores of a busy machine, so only the figures in one row can be compared. Each is the median and the range of three runs of 3 s, with the releases in turn.
The own node was a follower, named in the read. The member with no node read at the leader under 0.3.0.

| reads a second | own node, 0.3.0 | own node, now | no own node, 0.3.0 | no own node, checked |
|---|---|---|---|---|
| one row, 64 readers, idle ledger | 38,500 (28,600–48,500) | 42,900 (33,200–44,400) | 53,800 (52,400–66,700) | 24,000 (21,100–29,000) |
| the same beside 5,000 writes/s | 8,900 (8,400–10,600) | 8,200 (6,900–10,800) | 10,900 (7,200–11,800) | 6,200 (4,500–6,800) |
| one row, one reader, idle ledger | 1,260 (920–1,270) | 1,280 (980–1,300) | 1,420 (1,120–1,500) | 880 (790–1,160) |
| 500 rows that change with every commit, 4 readers | 210 (180–390) | 330 (190–500) | 310 (180–460) | 180 (130–220) |
| stale, 64 readers, beside 5,000 writes/s | 45,100 (36,700–50,900) | 46,400 (34,500–52,900) | 43,300 (38,600–50,100) | 35,100 (26,100–43,300) |

At the own node the difference is within the noise. Checked reads run at 45% to 62% of the old rate. A member whose own node is a follower used to read at an equally near leader, and now reads at its own node, which is
the second column instead of the third.

Against seven nodes of 0.3.0, in one run each, the new SDK made 7,500 checked reads a second beside the writes. It read the 500 changing rows 88 times a second, and the slowest took 0.3 s. Those nodes cannot answer at a given size,
so such a page is asked for until two of them happen to give the same. Between distant nodes that was not measured.

On 8 real voters beside 2,000 writes/s, the leader, three nodes, or the reader's own node were killed or paused, twice each. No read failed. The slowest checked read took 0.43 s, and the slowest at an own node 0.44 s.
Four longer runs of the fault suite kept every promise: `mixed` with the back office, on loopback and over 80 ms, `two-nodes`, and `go-betweens`. They had 8,400 refusals.
A refusal at an untrusted entry node takes two commits, which shows between regions.

## Refusals woke the spares

With everything of this release in place, the peak cost 6% more CPU than under 0.3.0, and its p99 was a quarter higher. The setting is 12 voters on one machine of 32 threads at 25,000 writes/s, in three alternating runs of 60 s.

| | CPU of all nodes, µs a write | p99, ms | beside 0.3.0's |
|---|---|---|---|
| at first | 591, 600, 596 | 16.5, 20.3, 19.5 | 565, 561, 557 µs; 15.7, 15.5, 16.1 ms |
| with the merges of packs spread out, on a busier host | 589, 599, 595 | 39.6, 19.8, 20.2 | 594, 572, 555 µs; 23.7, 17.3, 14.7 ms |
| with a refused write that leaves a spare one | 560, 546, 537 | 15.7, 14.5, 14.4 | 559, 533, 545 µs; 15.9, 13.1, 14.4 ms |

We first blamed the merges of packs, and then the new rules of consensus. A profile put the merges at about 1% of the CPU, and the simulator showed no more work in the core. The clue was that a spare
sent its peers four times as many bytes. That began with the commit that checks refusals: about 150 KB in 15 s before it, and 570 to 1,250 KB after. One write in 1,000 of the benchmark is refused, the SDK sends each of those through
a second node, and a node at which any write waits was no spare for the next second. So 25 refusals a second kept all four spares signing and syncing. Now only a write that is saved has that effect.

## What went wrong

- A read was put to two nodes whenever the entry node was being passed over, even if all were trusted. An old test that counts calls caught it.
- A node that had been passed over for lateness was not asked in a dispute for 5 s, though it was the only third one.
- A refusal under a false rule was sent again for ever through the same liar. Now the rule on which two others agree is told.
- `own-node` and `stranded` in the fault suite leave each client with one node, which is seldom its member's own. No design without signed statements can check a read there, so their profiles now trust the nodes.
  `two-nodes` is the same scenario with two nodes and no trust.

## What is left

A lying entry node can still answer "busy" or "not now" to the writes that enter there, and a lying leader can hold writes back or make a read stale. `status` and stale reads are one node's word.

## The smaller answers, as of 0.4.0

The manual lists the answers that a program meets most. These are the rest, and the finer points.

| answer | rests on |
|---|---|
| A receipt, `Checkpoint`, `Directory`, and the entries of an unfiltered feed | A certificate. `Checkpoint` is as fresh as a linearizable read, unless a node is named. |
| A refusal, a conflict too, and `lost-entry` | The client sends the refused writes through a second node, which must refuse them by the same rule. `Reason` keeps the clauses that both have given. If the refusal was made up, the write is saved. A conflict between two issues, transfers or small records comes with the proof of the entry that has won, so it waits for a second node only until it is 750 ms old. Each node [reviews the leader's refusal](../../docs/forwarding.md#refusals-are-reviewed) first. |
| "Invalid", "forbidden", "not found" and an accepted loss | Two nodes say so, unless the call names its node. The positions in the message of a loss are one node's word; the roster has those that were voted. |
| A request's expiry | The entry node's clock, but at most 10 minutes past the latest of these: this machine's clock, those of other members' nodes, and the time of a certified entry. |
| That a saved write is no `Duplicate` | Its entries carry the expiry of this very request. That it is one is the node's word. |
| A consistency proof between two sizes | Its caller checks it. So that one node cannot spoil every proof, the client takes the one on which two nodes agree within 1 s, or else the first. |
| The session's position | A certificate, or two nodes. A stale read at an untrusted node costs a second call if the client has no certificate that reaches its position. |
| A stale read, "not now" and "unknown" with their `Rule` and `Reason`, and an empty page of a feed past the session's position | One node's word. So take a `Rule` for a fact only if the result is `Refused`. |
| `Status`, `CanWrite`, `Progress`, and the guard on votes | What each node says of itself. |

## Each answer, as it is checked now

| answer from an untrusted node | why the client believes it |
|---|---|
| A receipt, `Checkpoint`, `Directory`, or the entries of an unfiltered feed | A certificate proves it. |
| `Get`, `Scan`, `List`, and all that is built on them, such as bills, credits and the roster | Two nodes give the same bytes [at the same position](../../docs/wire.md). |
| A page of a member's feed | Two nodes give the same entries, so both must hold that part of the history. |
| A refusal | A second node refuses it by the same rule, from its own state. Otherwise the client sends the write through a second node, which saves it if the refusal was made up. A conflict that comes with proof of the winning entry waits at most 750 ms for a second node. |
| "Invalid", "forbidden", "not found" or an accepted loss | Two nodes say so, unless the call names its node. |
| The number of the key that signed a write | The first entry of its request proves it, or a second node agrees. Failing both, an unfiltered feed gives `UnknownKey`. |
| `Expired`, or the lapse of an offer or a proposal | Nodes of two members agree that ledger time is past it. |
| A stale read, "not now", "unknown", `Duplicate`, `Status`, `CanWrite` and `Progress` | **These are not checked.** So take a `Rule` for a fact only if the result is `Refused`. |
