# A bucket for old history

## The problem

Members must keep ten years of records, which is 4.4 TB on each node, and none wants that on local disks. Dropping a pack from a disk is the only step in the product that
destroys a sound copy on purpose. So the rule for it was designed first, against three things: a voter that lies about what it holds, a change of voters, and a bucket that later loses objects.

## The rule

The plan was that a node drops a pack while a majority of the voters holds it in different places, where a shared bucket is one place.

**First attempt, on paper: count places.** Each node would tell the others an id of its bucket, and the dropper would count distinct ids. That fails in three ways. Two nodes that share a bucket each count the
other's disk, and drop together. A change of voters defeats it: observers that share one bucket drop on the strength of the old voters' copies, become the voters, and the old ones are switched off. And mending that means teaching
places to everything that counts nodes, which is the count of copies, the start of a change, the retired node's wait and the guard on votes. The message that carries a node's holding also has no room for a new field that 0.3.0 would accept.

**What was built: a bucket is the copy of one node.** Each node writes an object under `nodes/` and then lists that folder, so of two that begin together at least one sees the other. Only the first by name may rely on the bucket.
The others keep everything on their disks, and take back what they had dropped. Then every node that says it holds a range has a copy of its own, and all the code that counts nodes is right unchanged. No message changed. Sharing is found from a recorded fact, and not from
URLs, which can differ for one bucket. The exception is a member's next node, which may share while only one of the two is a voter. Without it, replacing a node would mean copying terabytes between two buckets of one owner.

So a drop moves a copy, and never lowers the count. That answers the three threats:

| threat | answer |
|---|---|
| A voter lies about what it holds. | The node's own copy rests on its own reading of every entry, just before the drop. Claims decide only whether that copy may be in a bucket alone. They must come from a majority, of at least three members, so one liar leaves a second true copy. |
| The voters change. | A joiner is whole only when it has read every pack from its own place. A retired node waits for the voters to read everything back, and that now includes their buckets. |
| The bucket loses objects. | A pack that is gone from a listing, or fails a second and whole reading, is a hole. A bucket that does not answer makes no hole, but the node stops saying that it holds those packs. |

I first wanted a majority even without any one member's claims. With four voters that means all four, so one node's outage would fill the others' disks. Three members cost that only with three voters.

"A bucket that is down is never a hole" was not enough by itself. Revoked credentials look like an outage for ever, and the node would have been counted as a copy for ever.

## Never delay a commit

The consensus core reads the tree at sizes that peers choose, on the goroutine that orders writes. A follower that was away for a month would have made the leader wait for its bucket. So the replica gets a view of the ledger
in which remote packs are holes, which it knew how to handle: such a follower takes a snapshot. Whatever a commit must read stays on the disk. That is the entries after the saved state, a transition that awaits its handover, and the entries of version 1 of the rules.

Readers hold turns, so a silent bucket would have used up the turns of those that need only the disk. After one failed read, all reads fail at once until a probe succeeds.

The fault scenario `bad-buckets` showed a wait of 610 ms that I had not foreseen. It fitted a repeated write whose first copy was in a bucket that took 300 ms for each of two reads, and the other writes of such a batch wait with it.
With a silent bucket that would have been 3 s. A batch now waits 200 ms for the bucket, outside any turn, and the read goes on for the write's next copy.

## Smaller choices

- **Remote packs are not files of the catalog.** Merging, salvage and the checks of names and sizes would each have needed an exception, under locks that commits take. They are a list beside it, and only the outermost readers fall back to it.
- **The list records which bucket gave each pack back.** Otherwise a changed URL would pass unread objects off as checked.
- **The tree checks a pack, and not the hash in its name.** Nodes' packs differ in their waypoints, so a name proves nothing about a copy from another member.
- **minio-go, and not Amazon's SDK,** since it is one module, and is made for other servers than Amazon's too. Its source showed that a listing whose context ends stops with no error, as if it were whole. The node would have taken that for the loss of all later packs.
- **The role of a machine is asked for, and not tried last.** The usual chain of credentials ends at the cloud's metadata address. On a bank's own network, a node with a mistyped variable would call whatever has that address.
- **A joiner fetches only as fast as it drops,** or its disk would need room for all. History that is scarce is fetched regardless, until the disk is nearly full.

## What went wrong

In the first run of `bad-buckets`, four uploads hung on a silent bucket and kept all four workers for 30 s after it was back. A failed probe now ends the running jobs.

## Measured

Four voters with 12 million entries each had a bucket on one SeaweedFS, with `keep_bytes` at 50 MB. Within 32 s of their start each had uploaded 45 packs of 691 MB, and had 43 MB left on its disk. A receipt for an old position took two reads, of 7.9 KB together.

One of those buckets was deleted and made again under 5,000 writes a second, on a busy machine, and its node was killed after 15 s. The node was whole after 48 s, and had at most 177 MB of history on its disk. The longest write took 118 ms.
That is only 14 MB a second, which matches the pace of merges: a node that fetches no faster than it drops never has the backlog that makes merges hurry. I let it hurry sooner, but the one run fell in a time when the disk was saturated, and showed no gain. [A later pair of runs](../measurements/a-ledger-of-400-gb.md#the-rehearsal) did, and the change is kept.

In that second run the deletion met an upload, and SeaweedFS was left with an object that it listed at the right size and never gave back. The node kept its own copy, warned, and uploaded the pack again after five failed readings, which took 44 s.
A check of the listing alone would have dropped it. The audit of that bucket then passed.

At 25,000 writes a second on four voters, one run with buckets and one without took 177 and 170 µs of the nodes' CPU for a write, with a p99 of 14.6 and 9.2 ms. The server shared the nodes' disk, and the machine's load was over 60, so
that pair cannot show whether uploads cost the p99 anything. All nodes upload at the same position, so it needs a run with the buckets on other machines.

## Details that the manual leaves out

- When keepers are too few, nodes copy packs back until less than an eighth of the disk, and less than 20 GiB, is free.
- A node that is over its `keep_bytes` stops fetching old history once less than a tenth of its disk, and less than 16 GiB, is free.
- A node also keeps the entries that it needs to restart or to commit, such as those made under version 1 of the rules.
- A node that returns from an outage needs a snapshot if the leader has dropped what it lacks. That is why `keep_bytes` should cover some weeks.
- In a credentials file, a `#` or `;` within a value begins a comment only after a space or a tab.
- The node keeps checking its newest snapshot, and stores another if that is gone, damaged or void. It also uploads what is left of each pack that has a loss.
