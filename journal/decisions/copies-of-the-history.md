# Copies of the history

## The problem

A node votes as soon as it has a state, and fills in the history behind that. `/readyz` asked only for the vote. So replacing three
disks one at a time, as the manual said, left no node with the old entries. A change of nodes did wait for a majority of the new set
to be "whole", but that meant "has met no damage yet", and the scrub takes days. And a retired node was never asked for anything.

## Counting

Each node says how far it has committed and what it lacks, and whoever wants the count takes it: the client for `status` and the
guard, and each node for its metrics.

| option | why not, or why |
|---|---|
| Holes in every ack, counted by the leader | It puts a list of unbounded length on the write path, and a mending or retired node sends no acks. |
| Holes in the ledger | A write for every flipped bit, and none while there is no majority. |
| A request on the bulk port (chosen) | Mending and retired nodes answer there already. It costs a handshake, so a node asks once in as many seconds as there are nodes: about one handshake a second for each node, at any size. |

Counting up to each node's commit makes the newest entries look scarce under load, because the answers are milliseconds apart.
Counting up to the commit of a majority hides two wiped disks of three. So a confirmed node counts for the newest 131,072 entries,
and any other only up to its commit.

## Held is not provable

The first plan counted holes. But a segment's `.index` holds the hash of the whole segment, and every proof in the next segment needs
that. A node without both files of one segment holds the next and cannot give it to anyone. Two nodes that have lost neighbouring
segments hold every entry between them, and would wait for each other for ever. And a node that joins after an accepted loss never
gets the hashes inside the hole, so replacing all disks would have made the entries beside it unprovable.

Storing the right-hand hashes of each consistency proof would have mended only the last case. Instead a node counts what it cannot
prove as lacking, asks peers for the hashes of the largest subtrees in its holes, and keeps those that lead to a hash that it knows.

## Asking only for what a source holds

A source was asked for the first entries of each piece of a hole, and dropped after 16 refusals in a row. So one bundle that was lost
everywhere hid the rest of its piece, and a lost range of 17 pieces hid all that was older. A source now says what it holds before it
takes a piece. It must be before: a source that takes a piece and gives it back can keep it from the one that holds it.

## Reading back

The retired node asks, and the voters read. Starting at the handover would cost every voter a pass over its disk each time a dead
node is replaced, with nobody waiting for the answer. If the asker named the point from which a reading counts, an expelled
member's node could keep the voters reading for ever. So a voter starts afresh only when the number of retired nodes changes.

"Safe" is not latched. It is worked out again and again, and withdrawn if the voters lose what they read.

## Exports

An export is checked against the node's own tree, not against its certificate, which the keys of a past node set could forge. If the
export ends inside a hole whose index is gone, only its complete subtrees that the node's tree also has can be checked, and the rest
is left. There is a command for a stopped node, and a folder in which a running node looks by itself. A call on the client port was
not built: it would need a rule for who may push gigabytes at a node.

## A mending node

It dialled only the nodes of its saved directory, and turned away their links before the greeting that would have taught it the new
one. Greeting and then hanging up would make every peer see a link rise and fall ten times a second. It now asks its seeds, and the
others' counting greets it in any case. It also waited for ever for entries that were lost everywhere, though a snapshot would have
spared it the replay. After 5 s it now fetches one meanwhile.

## Measured

Three nodes on one busy 32-core machine, 2.5 million entries, and 5,000 writes/s throughout, in one run:

| step | took |
|---|---|
| a new disk is confirmed, which is all that `/readyz` used to wait for | 2.7 to 3.5 s |
| it is whole, and ready | 8.0 to 9.1 s |
| a file of 20 MB, removed while open, is back (once it was noticed) | 0.64 s, against 17 minutes |
| from the handover to "safe to switch off", with a new node still filling in | 7 s |

No write was wrong or unknown, and the longest waited 80 ms.

## Details that the manual leaves out

- A retired node that is started again serves its history at its last address, if the ledger still accepts its release and platform.
- If a retired node's ledger ends inside a hole that all voters have, they may be unable to check its last 31 entries, which then count as lost.
- Each node stores its snapshot as soon as no node in reach holds a range. After the vote a node is not ready until it has one.
- A node that brings back a lost range is not ready, or safe to switch off, until a majority of the voters has it. So after a start, a node is ready only once it has asked a majority what they hold.
