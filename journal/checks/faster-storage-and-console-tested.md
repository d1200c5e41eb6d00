# Faster storage, the bucket's runbook and the console, tested from outside

A tester who wrote none of these tried them on real processes. The machine was shared, with a load average of 30 to 57, so no time here is a measurement.
No run with faults was repeated. Storage and buckets lost nothing and gave no wrong answer. The console had two bugs, which are fixed.

## Storage and hashing

The store now reuses its memtables and makes index rows only at the flush, and the tree's hashes are padded by hand. A reading of those changes found no fault. These were the suspects:

| suspect | why it holds |
|---|---|
| A view reads a memtable whose memory has been reused. | A reader is counted under the store's mutex, and nobody can reach a memtable after its flush. |
| `Batch.Rows` gives a deleted row an empty value, where the cache expects nil. | The cache forgets a row for either. Nothing but that keeps a deleted row from coming back empty. |
| One list's name begins another's, so that the flush writes index rows out of order. | A name ends in a zero byte. |
| A rollback crosses the switch to version 4 while shares of the digest are out. | `rewind` finishes them first, and each carries its own position of the switch. |

Index rows are outside the state's digest, so neither the nodes nor an audit would notice a wrong one. A small program therefore read every row from each node, worked out the
lists `Held` and `Awaiting` of the 12 founding members from those, and compared them with the lists that the node served. It also hashed each node's rows and those members' feeds.
"Compared" below means that all of this agreed on all nodes.

| run | entries | result |
|---|---|---|
| Four nodes with buckets, after a join, a new disk and lost buckets | 0.9 million | compared |
| Five folders of 0.3.0, three of them left by a kill. Then 8,000 writes/s on 1,000 bills for 100 s, with bursts and records of 64,000 bytes. 14 rounds of kills and pauses caused 7 rollbacks. The rules rose to version 4 midway, and one disk was emptied. One node ran under the race detector, and one with `GODEBUG=cpu.all=off`. | 1.1 million | compared and audited; no race; worst wait 1.5 s |
| The same ledger under more load, with one node on arm64, and one that joined by snapshot on a processor without AVX | 1.2 million | those two compared with the leader |
| `blackout`, seed 71, 5 voters, 8,000 writes/s, 11 power cuts of all nodes | 420,000 | every promise held; compared and audited |
| `tail`, seed 72, 5 voters, 6,000 writes/s | 287,000 | every promise held; compared and audited |
| `upgrade` from 0.3.0, seed 73, 5 voters, with `--office` | 241,000 | every promise held |
| `rise`, seed 74, run by 0.3.0 through versions 1 to 3, and then opened by this release | 158,000 | Both releases served the same rows and feeds. One list had one bill more than the program expected, under both: a successor had inherited it. |
| 5,000 writes/s on 300 bills, while two clients read 1,320 pages of lists from a node under the race detector | 300,000 | each page was in order, and had only bills of its member; no race |
| 120,000 writes/s in batches of 256 on three nodes, each killed once | 2.9 million | compared and audited |

**`GODEBUG` does not reach BLAKE3,** whose library asks the processor itself. So the short tests of `treehash`, `lthash`, `sig`, `store` and `pack` also ran under `qemu-user`, as `qemu64`, `Nehalem`, `Haswell` and arm64.
All passed. The export of the `rise` run passed its audit with the same root under 0.3.0, and under this release natively, with `cpu.all=off`, as `qemu64` and as arm64.

Emulation keeps the host's order of memory, so it would not show a race that only a real arm64 processor has. No state here was larger than its cache, and the power cuts were the fault suite's simulated ones.

## The bucket's runbook

Against SeaweedFS, these went as [the page](../../docs/bucket.md) says: its example, old receipts and feeds, an audit of a bucket, a join, a lost disk, the loss of one bucket and of three among four,
a move to a bucket with a damaged copy, the way back to the disk, and keys that changed in their file. Five kinds of bad setting each got a message that named the fault.

These misled, and have been rewritten:

- The page said that a node copies a range to its disk if only its bucket still has it. With two of three buckets deleted, the third node had not done so after 45 s, and no code does. It holds only for a range that the node is still filling in.
  `status` says "Keep the data of n1" then, and the page now says that this includes the bucket.
- On a new SeaweedFS the first look took 13 s. `status` said `down` meanwhile, with no cause.
- ON DISK stayed at nine times KEEPS on a healthy node, since a pack that is not full stays.
- The example's audit covers 258,116 of 270,073 entries, and the page did not say why.
- The part on joining did not say when to name the bucket, and the page showed no `bucket` as JSON.

Two lines in joiners' logs could alarm an operator, and were left. One node said "no peer has offered a snapshot yet" once, 3 s after it had installed one. Another, on a new disk, said that it had copied history
"from a file that could not be used as it is", which was a draft of its own. Both nodes compared equal afterwards.

## The console

| tried in Chromium | what happened |
|---|---|
| Two tabs send one stored write at once, or one forgets it while the other sends it. | It is saved once. |
| Approval is demanded after the preview. | The write is filed, and the page says so. |
| The demand is lifted after the preview. | [The bill moved at once](../bugs/back-office/console-filing-saves.md). |
| The key is limited or revoked after the preview. | "Not now", with the cause. The bill stays, and so does the reminder. |
| An offer lapses while its dialog is open. | On an idle ledger, first "Not now" and "it may be saved". "Try again" then gives the final refusal. |
| A page of another origin uses `fetch`, a form or a frame. | Each is refused. |
| The next clerk uses the same browser. | [The stored document could be read, and sent under a new token of the same name](../bugs/back-office/console-stores-in-the-clear.md). |
| After that fix, a document of 66 MB is stored, and sent after a reload. | The reminder shows after 0.9 s, and the receipt checks the document. |
