# Naming the entry that was tampered with

## Replay alone is not exact

Replay notices a change only at the next signature over it: the request's, or the next root entry's. So the audit first checks
the export's hash tiles from the certified root downward, and compares each entry with its hash. That gives the exact position,
and the entries after it show whether one was changed, dropped, added or reordered. If the tiles were rewritten too, they fail
against the root, and replay bounds the change between two root entries.

Tampering at every position of a ledger of 600 entries, in four ways, with and without rewritten tiles, found four mistakes of ours:

- A bad request signature is reported at the request's first entry, and we had taken that as the last position that could be to
  blame. The change may be later in the request.
- A fault in a later bundle hid an earlier one in the same batch.
- An inserted copy of a later entry was called a reordering. Reordering now means the same entries in another order.
- One flipped bit turned an entry into its neighbour (`A58` into `A59`), which was called a drop. A drop now has to shift what follows.

The test had a mistake too. It allowed a range of 50 entries, which cannot hold when the entry that is dropped is itself a root entry.
It now demands a range within the untouched root entries on either side.

## Speed

The ledger was 1.25 million entries from `bench` at 25,000 writes/s, with 1.02 million signatures. The machine had 32 cores, but
other work kept its load average between 46 and 85, so these are lower bounds.

| | entries/s | CPU an entry | peak memory |
|---|---|---|---|
| export | 530,000 | 7 µs | |
| audit, first run | 200,000 | 34 µs | |
| audit, after the state gained its row cache (6d64129) | 233,000 and 269,000 | 21 µs (user) | 350 MB |
| the same with `GOGC=400` | 233,000 and 296,000 | 19 µs (user) | 560 MB |
| audit of 10 million generated entries, 64 to a signature, two runs | 231,000 and 272,000 | 18 µs | 1.2 GB, with the 1 GiB cache |

We expected signatures to dominate. In the first run they were 21% of the CPU, and reading rows from Pebble was 31%. The ordered
goroutine takes about 3 µs an entry, a third of it on the state digest, which puts the ceiling near 330,000 entries/s however many
cores there are. A lazier collector made no clear difference, so the audit leaves it alone.

## Does an auditor slow commits?

With an export running beside `bench` at 25,000 writes/s, the median wait rose in all five trials, and once p99 passed a second.
But the export wrote to the nodes' own disk. To tell the two causes apart, we alternated runs of 4 s on 3 nodes, at a load average
near 100. A scan read 2 to 3 million entries/s through four calls at once, and kept nothing. p50 / p99 in ms:

| alone | with a scan | alone | with an export to the same disk |
|---|---|---|---|
| 479 / 1,510 (just after a start) | 7.2 / 33 | 4.9 / 21 | 8.3 / 26 |
| 6.1 / 28 | 6.0 / 24 | 6.2 / 24 | 9.3 / 43 |
| 6.6 / 27 | 7.2 / 22 | 7.0 / 22 | 6.6 / 48 |
| 4.2 / 14 | 4.2 / 17 | 4.1 / 18 | 5.3 / 12 |

Serving a scan costs nothing that shows above this noise. Sharing the disk does. Tiles were first written under a temporary name
and renamed, at two syncs each, and a killed export left 11 such files behind. Nothing refers to a tile until it is synced, so they are now
written in place, with one sync; the table is from after that change.

## An export that ended early

An independent check of an upgrade exported 763,271 entries of 2,018,476, and the command succeeded. A profile that has never connected asks the first node that answers, and that one had retired. What it gave was a true prefix, so every proof held.

Passing over retired nodes would not do, since one that is cut off is as stale, and cannot know it. So a checkpoint from no named node now follows a linearizable read, which moves the session past any such node. That needs no new call, and so works with older nodes.
The price is that an export needs a majority, unless `--node` names its source. Our first test used a retired node, and passed without the fix: the client usually drops that node a moment after it connects.

## Corner cases of the commands

Only a fault in the evidence itself, or a proved fork, exits 1. A fault in the genesis, anchor, proof or export that you check it against gives 2 or 3, and says what to bring.
So does a file of another kind or of a later format, such as an anchor among receipts.

With `--as` it also goes by the profile's recovery order and changes of nodes, and by its newest checkpoint if the receipt or `--proof` ends there. A valid verdict may carry two cautions:

- The check reads the whole folder. `--new-only` skips it, and says so.
- An interrupted run leaves the earlier export usable, since each new file is read back from the disk before an older one goes. The next run continues, and repeats at most about a million entries.
- `--out` takes a local path, not a URL. The file system must have locks, since only one run at a time may use the folder.

If an entry was changed, dropped, added or reordered, `audit` names its position. If the hash tiles were rewritten to match, it names the range between two root entries that holds the change.
If only a hash tile is damaged, it says that the entries are intact.

It uses about as much memory as a node. Past 170 million entries it takes 6 bytes more for each, up to half of the machine's memory, and it slows down if that is too little. The ledger's state is built on disk and removed afterwards: for a large

- The audit ends at the last certificate in the packs. A bucket's newest entries may be an hour old or more. An `--anchor` that the packs do not reach yet gives no verdict.
- With `--since`, it finds the first position of that day or time, and begins at the last [snapshot](../../docs/bucket.md) before it, or at the genesis if there is none. The snapshot's rows must have the digest in a certified root entry.
  That shows that the nodes agreed on them, but not that the earlier entries followed the rules. So let each year's audit begin at a position that the last one covered.
- With `--until`, it ends at a certificate within about 2,000 entries after that day or time. Packs that have no entry from after that time give no verdict, since some of the period may be missing.
- A damaged pack is a fault, unless another pack has the same positions. A missing pack gives no verdict. A bucket never gets a pack with a [lost range](../../docs/auditing.md) in it, so begin after that or audit an export.

Each second, `monitor` asks every node for its newest checkpoint, and has the one that is furthest ahead prove that it
extends the others and `watch/anchor.json`. Then it moves that anchor forward. It follows changes of nodes, and reports
a node that is down or gives a false proof without stopping. Each round connects anew, judges each node from the genesis alone, and waits
up to `--timeout` for it, or 3 s if it takes no connection.

Give it a folder of its own. `monitor` and `anchor` refuse to move the anchor of an export. If another program changes that file, each leaves it
as it is and exits 3, so stop the monitor before you give it another anchor.

If the anchor lies inside a range whose loss was accepted, nothing can tie it to later entries. The monitor then keeps it, says so of
every node, and goes on comparing the nodes with each other and with its earlier rounds. Start another monitor in a new folder.

Give `blame` the rival receipts, and an export of each history. It works offline, reads only a few tiles, and names each node that has done one of these things:

- As the leader of one term, it signed root entries of two histories.
- It voted for two candidates in one term.
- It signed a certified checkpoint, and later voted with a [mark](../../docs/formats.md) that is shorter or of an earlier term. If the mark is only one of the two,
  or the set bears a dishonest member, `blame` also says what would clear the node.
