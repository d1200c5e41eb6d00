# Fewer bytes for each write

## The problem

At the year's average of 63 writes a second, each write has a root entry of its own, and the two took 320 bytes in a pack. The targets were 220 for such a write and 50 for one in a batch,
with no change to any hash, and no CPU cost that shows beside the 4 µs that a write should cost a node.

The data were the packs of three runs of `bench` on 12 voters: 4,257 lone writes at 63 a second, 83,000 single writes at 10,000 a second, and 175,000 writes in batches of 64. The issues of the
bills that `bench` begins with are left out. All sizes include headers, index and waypoints. Times are the best of several passes on a busy machine.

The floor for a lone write is about 190 bytes: two signatures and the state's digest make 160, and the document's number and commitment most of the rest.

## What was tried

First, general compressors on each bundle of 32 entries. Each cell has the bytes for a write, and the nanoseconds to compress it.

| | lone | single, 10,000 a second | batched |
|---|---|---|---|
| none | 320 | 156 | 74 |
| Snappy | 264, 240 | 126, 160 | 47, 105 |
| Snappy's better mode | 262, 540 | 125, 305 | 46, 140 |
| MinLZ, level 1 | 263, 250 | 126, 155 | 46, 95 |
| zstd, fastest | 258, 2,200 | 123, 1,130 | 42, 830 |
| deflate | 256, 7,100 | 120, 4,270 | 40, 2,670 |

Snappy meets the target for batches. zstd saves 3 to 6 bytes more for seven to nine times the CPU. No compressor comes near 220, since what is left is hashes.

**The root entry's `tree` can be computed,** which saves 32 bytes by itself. It takes the tree's edge before the bundle. Storing that edge in each record would cost about 400 bytes for 16 writes,
which is nearly all of the gain. But a page of the index has the edge of each of its bundles already. The price is that such a record cannot be decoded alone. That loses nothing, because a record
whose edge is unknown could not be proved either. It does need the whole of the bundle's root in the record, where 8 bytes were enough, so that a scan of a pack with no index still yields the tree's hashes. That costs 0.75 bytes an entry.

**Taking the noise out first** saves 15 more on a lone write, and 3 on a single one. A signature or a time in the middle of a header splits one match into two, and Snappy skips ahead after a run of random bytes. With signatures,
digests and times in a stream of their own, a root entry's text is one match of 3 bytes. It gains nothing in a batch, whose entries share one time and signature.

## The result

| | lone | single, 10,000 a second | batched |
|---|---|---|---|
| bytes for a write, before and after | 320, 219 | 156, 123 | 74, 48 |
| ns to write it into a pack, with the pack's SHA-256 | 420, 2,090 | 155, 330 | 90, 205 |
| ns to read it | 155, 2,200 | 75, 270 | 55, 180 |

A tree costs some twenty hashes, when it is written and when it is read. So it is left out only where a fifth of a bundle is root entries. Each of those has cost a signature's check already, which takes twenty times as long.

A merge used to parse each record and write it again. It now checks the checksums and copies the bytes, so a write is compressed once, and the merge hashes and reads back a fifth fewer bytes.
None of this work is on the path of a commit.

## Not done

An entropy coder for the text would save about 5 bytes, since document numbers use few symbols. Larger bundles would save 3, and would make each old receipt read more.
