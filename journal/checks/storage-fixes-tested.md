# An independent test of the fixes to storage and buckets

A model that wrote none of the code tested commit 5c6bcafc for about half an hour, on four cores and the unchanged programs. Buckets were a small S3 server in memory, and not SeaweedFS.
No running network lost a saved write.

## Finds

Each showed twice, and each control holds.

| script | what happens | in 0.4.0 |
|---|---|---|
| `sto5-plan-stops-at-bad-first-index-page` | On a quiet ledger, one bit in the first page of a pack's index ends a plan's base at 3,775 of 4,799 sound entries. | It makes no plan. |
| `sto5-ignored-range-still-costs-packs` | Behind a proxy that ignores Range, a node gives up a sound pack, and uploads it 8 times in 100 s. If all nodes are behind one, `status` lists the pack as lost. | yes |
| `sto5-replacement-uploads-snapshot-again` | A replacement that needs over 20 s for its history rejects the bucket's sound snapshot, and stores another. | no |
| `sto5-trickling-bucket-holds-receipts` | With buckets at 40 KB a second, two exports hold a third party's receipt of a new entry for 6.5 s. | no |
| `sto5-slow-upload-called-silent` | Behind a local proxy, a steady 98 KiB a second uploads no pack. | yes |

The known bug `disk4-dead-bucket-hides-returned-history` still shows, in 2 of 2 runs, and its control holds. The README says that it lists all open bugs, and lacks this one. Its name is nowhere in the repository.

## The replaced tests

- `lead4-slow-bucket-feed-grows-memory` is as strict. Its limit, load and time are the same. It fails on 0.4.0 at 895 MiB, and holds now at 346 MiB. Like the original, it does not check that the feed reaches the bucket.
- `disk4-migrated-files-never-leave-disk` is as strict. Only the release in the vote has changed. It fails on the commit before its fix, and holds now.
- Both run only when named, so a default run of the scripts does not guard them.
- `ops5-order-that-no-node-takes` is as strict, and stricter in that any refused installation or failed write is now the bug. It holds now. On 0.4.0 it exits 2, since that has no `--signer`. A copy that tolerates the unknown flag shows the bug there.
- The 3 s of `TestALaggardThatNoWholeVoterCanFeedGetsASnapshot` is justified by the manual, and not by the brief. Already in 0.4.0 the manual excepted a needed voter that is far behind.
  But the brief says 2 s with a majority up, and the limit was raised after the story had failed. The story takes 2.28 s with a lag of only 100 writes, and by the journal 2.2 s of that is fixed timers.
  Real nodes took 2.1 and 2.2 s from the laggard's launch. The README's late writes do not list this case. Keep the story at 3 s as the guard against the halt, and either shorten the timers or add an expected failure at 2 s.

## What held

- **Vouching.** It refused another node's disk in six forms: the whole folder, only its ledger, with the ledger's label removed, after two starts, after a start beside the lender, and after an attempt to vouch for the counter. It agreed once the node had caught up.
- **Snapshots in the archive.** Nodes of 0.4.0 accepted a loss, and were upgraded one by one under load. Each stored a snapshot, and replaced it after deleted rows, a flipped bit or a cut list.
  The network came back from the loss of every state, also with kills while it mended. A recovery from one disk with no state worked, and its nodes survived the loss of every state too. Sampled records could be read each time.
- **A voter behind dropped packs.** With all buckets down, and after all nodes were killed, writes went on after two terms. All 19,709 receipts matched an export whose root the test computed itself.
- **Cut packs.** Packs that 0.4.0 had written or dropped were harmed at every node under load, on disks and in buckets. A cut of 500 KB cost 4,096 entries, and appended bytes cost none. On disks one sound `ledger/pages` of three was enough.
- **Plans.** Packs that were written under load bore 45 harms to their indexes. A plan left its source's bytes unchanged.
- **Marked orders.** A recovery from an export with a damaged anchor gave a marked order. All sampled receipts had the right verdict, kept or void, also after a second recovery, and the audits passed. A void export with no anchor did not enter a later base.
- **Load under faults.** An earlier tester's driver and checker ran four voters for 100 s, drawing from kills, pauses, splits, power cuts and disk faults. It recorded 47,438 calls and 7 changes of voters. The worst wait was 1.4 s.
  Only "no wrong calls" failed, for the documented rule `title-stays`, which that driver does not know.

## Leads

- A flipped bit in a record, together with a cut of 9,000 bytes from the same pack's index, cost 4,096 entries and not 32. It showed on disks and in buckets. That record's page of the index is still in the file, but pages are found from the end.
- After an upgrade past an accepted loss, each node was ready before it had its snapshot. So a quick rolling upgrade need not wait for any snapshot.
- `ledger/pages` covers a pack that 0.4.0 dropped only once the random scrub meets it. Three packs took 49 s to be covered on any node, and a large bucket would take far longer.
- By the code, a snapshot in the archive is never removed once its node gets a bucket, and one file that cannot be examined fails the listing of all snapshots there.
- A narrow line with no proxy was not tried, since the machine refused the traffic shaping.
- Not tried for lack of time: the effect on latency of saving the state with each pack, a refilled bucket after an accepted loss, the completeness of feeds from a bucket, and a laggard with a large state or among mixed releases.
