# Where a log or an archive is deleted, overwritten or released

The rule: nothing goes until its replacement is verified and on disk. "Read back" means past the page cache. All places are in `internal/node/ledger`.

## The log and the bases

| place | what goes | why that is safe |
|---|---|---|
| `saveBase`, `log.release` | frames before the new base | All that was archived since the last base is synced and read back first, with no hole in it. The base holds the last bundle, the vote and the stamp, and both copies are synced. They are read back within half a second, and written again at each start. |
| `log.reserve`, `log.provide` | a spare file is overwritten, or removed | A file is spare only if every frame in it is released. |
| `log.addFile` | a file of the new name | `Open` takes every `*.log` for the log's own, so the name is free. |
| `log.write`, `erase` | frames that a truncation replaces | The frame that repeats their surviving entries is synced first. `Truncate` panics below the commit. That frame is read back by the inspections, not before the erasure; memory holds it meanwhile. |
| `log.resume` | a torn frame, a discarded tail, broken blocks | Only with an intact chain, or after `salvage`. The last frame is written again first. A torn frame was never vouched for. If it was in truth damaged, the counter is ahead and the node is not trusted. |
| `baseFiles.save`, `open` | the older base | One copy at a time, and the one in doubt first. The log is released only after both. |
| `checkBases`, `mendLog` | damaged bytes | Memory's copy of the same base or frame replaces them. Frames are mended with the sync goroutine kept out. |
| `putBack` | a stranger in a file's place | It is kept as `.replaced` unless it is empty. A later stranger of the same name replaces an earlier one. |
| `patch` | the frames around a gap | The entries lead to the log's own certificate, and go through `saveBase`. |
| `rebase` | the whole log, for a snapshot | What is committed goes through `saveBase`. The other whole bundles are in a remnant that is synced and read back. A ledger that holds the snapshot's point keeps everything. A log that is missing or damaged is left alone, and its base is kept. |
| `salvage`, `DropGap` | all after the last certificate before the damage | **Safe only by the other nodes.** See below. |
| `disk.OpenAround` | a file that cannot be opened | It is renamed, never removed. |

`salvage` erases sound frames that it cannot link to the chain, and no replacement is on this disk then. The node loses its stamp, and counts again only once a majority has committed without it, which
has all that was ever committed. With a gap it first asks its peers, and gives up only after it has seen them commit for 10 s. If a majority's logs are damaged at their ends while they are down, writes stop, and the erased
frames are of no use to a repair by hand. That is beyond the promises, and has not been changed.

## The archive

| place | what goes | why that is safe |
|---|---|---|
| `store`, `findEnd` | bytes after the last record | It goes on after every record that counts, that a hole may reclaim, or that lies past the log. What is overwritten is damaged, or is in the log. Records that the index has lost and that do not count are not seen. |
| `store`, in the index | a bundle's slot and hashes | They come from the window, or have been proved against the tree. The old record stays, and a pass over the file finds it. |
| `mendIndex`, `storeEdge`, `LearnHashes` | hashes in the index | Each is proved against the node's own tree. |
| `adopt` | a record in a hole | The same bytes replace it, after they are proved. |
| `disk.WriteAt` | the rest of a page that cannot be read | It was lost already. The zeros fail their checksums, and become a hole. |
| `lose` | nothing | It only marks a hole. The bytes stay, and `Check` takes back what is sound. |
| `files.acquire`, `removeSetAside` | a file that the disk cannot open | A lack of permission does not count. It is renamed, and removed only when no hole is left, accepted or not, and a base says so. A second unusable file of the same name replaces the first. |
| `UseRemnants` | a remnant | Only when no hole is left, and the files that now have the archive's names give its positions back. |
| `stopAwaiting` | the base that was kept for a missing log | Only once it is the present base again, or the node stores something and so gives that log up. |
| `trimmed` | bundles in memory | Only those that a saved base has secured. The hashes that cover a hole are stored with that base. |

## Other nodes' copies

| word | who acts on it | what it rests on |
|---|---|---|
| `/readyz` | the operator removes an old disk | Every hole is filled, synced and read back. So is every accepted loss that a node in reach holds. |
| "safe to switch off" | the operator destroys a retired node | A majority of the voters has read archive, log and bases back since the retirement, and holds all that the retired node holds. |
