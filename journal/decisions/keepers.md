# Half of the voters keep the history on their disks

## The problem

Under [the first rule](bucket.md) every node could drop a pack, and its bucket counted as one copy. That is true only if the buckets fail apart, so nodes guessed whose account each bucket was, from keys, owners and host names.
The guess had five open bugs. The newest lost history under default settings: three buckets of one account, reached by three host names, counted as three copies.
One of the five, an administrator over several accounts, cannot be seen by any node.

## The options

| option | result |
|---|---|
| Guess better. | Each earlier fix to the guess had a counter-case, in which one account passed for two or two for one. |
| Have members declare who has custody, or demand an object lock. | No node can check either, and a provider can close a locked account. |
| A rule in the ledger on who is a keeper. | It would block the removal of a dishonest keeper until another node had fetched everything. |
| **Assume that all buckets fail together.** | Chosen. It removed 537 lines. |

## The rule

A *keeper* is a voter with no `keep_bytes`. A node drops a pack only when half of the voters say that they are keepers and have it on their disks. Half of a set meets every majority, and no member owns half.

A node stops being a keeper only by a restart, which also clears its census. So it has stopped saying that it is one before it asks, and two keepers that give up together drop nothing.

The first version asked two questions, what a node holds and what it keeps. A pack could turn from remote into a hole between the two, so one reply now has both.

## When the keepers' share shrinks

The rule is checked when a pack is dropped. Later, keepers can be retired, other nodes can be added, a recovery can name any set, and a ledger can come from 0.5.0 with every pack dropped.

- The guard on votes objects. It cannot ask a node that is not admitted, so it counts that as no keeper. It only cautions if the share does not fall, since replacing a dead keeper must stay easy.
- A retired node is not safe to switch off until half of the new voters are keepers that have read the history back.
- The study stopped there, since adding nodes loses no copy. But two disks of six voters no longer outlive every minority, and a warning is no fix. So **nodes take their packs back.**

A pack is taken back only if more than half of the voters have answered that they are no keepers and lack it. A keeper that is down or wiped starts nothing, or each reboot would move terabytes.
The pack stays a remote pack while it is copied. Giving it up first, as a new keeper does, would make a hole, and a node whose disk cannot close that hole would hold up the very change of nodes that brings more keepers.

[An earlier fix](../bugs/storage/shared-key-unheard.md) rejected fetching back, since one liar could then fill the others' disks. Here one liar can start it only if keepers are exactly half.
It stops while an eighth of the disk or 20 GiB is free, which is 17 days of growth, and more than a node needs to go on mending holes.
A fifth or 32 GiB was tried first. With that, the real-node test left packs on one disk of four while 29 GB lay free.

## Counting

`Copies` is the disks, and one more if any voter has the range only in a bucket. For an even set, "more copies than half of the voters" is then the rule itself. For an odd set it is not, so the alert also looks at the disks.
A node of 0.5.0 says how many packs it has dropped, but not which, so `status` takes it to have dropped all if it has dropped any. Nodes' own counts take it to have dropped none, or every upgrade would raise the alert. They never count it as a keeper.

## Numbers

Five real nodes, SeaweedFS, one round at 40 writes a second, with every bucket failing, the leader killed and a voter replaced:

| scenario | worst wait |
|---|---|
| `only-buckets`: all five drop | 8.5 s, for repeats of old writes |
| `real-buckets`: three keepers | 0.17 s |

**Cost.** Six of twelve members keep 440 GB more each year.

## The hashes of lost packs

A recovery that starts at a state knows only the tree's edge. A pack can be checked only with the hashes of the packs to its right. Those now come from the bucket's outlines, and from the base.

The base has every level of the tree down to the segments, in records that each lead to hashes already known. That is about 530 KB a year, twice the size of `ledger/roots`, but it needs no record over 64 KiB, and can be merged from several disks.

The study also wanted an outline of 0.5.0 to be offered together with a pack's own hashes. We tried all 28 ranges of whole lost packs among eight, with such outlines, and learned each source by itself. In 20 every sound pack came back.
In the other eight the loss has three or more packs, and the missing hash is that of a pack in its middle, which is in no object. So joining the sources would gain nothing, and was not built. With the new outlines, or the base's, all 28 came back.
