# A floor for old releases

**The problem.** Up to 0.3.0 every release could run beside the two before it, and a node could go back to either. The bug files show
the price: votes forgotten on going back, [and again on coming back up](../bugs/upgrades/vote-forgotten-after-back-and-up.md), [writes lost by a trial
copy](../bugs/upgrades/trial-copy-loses-writes.md), and [an early store that replaced the current one](../bugs/upgrades/early-store-replaces-current-state.md).
Two known issues could not be fixed at all, since the fault was in an old leader. And 0.4.0 changes the counter and the archive, so each
way back would have needed writers for the old formats.

**The decision.** Stored data of every release opens for ever, through migrations that go one way. Running programs get a floor, as
TigerBeetle's do: 0.4.0 links only to 0.3.0. Nothing goes back once it has run.

## How an old peer is recognised

| option | verdict |
|---|---|
| By the code version in its report | No. That is a label which the members choose, such as `0.3.0-rc.1` or `next`, and it has no order. |
| By a new name for the TLS protocol | No. 0.2.0 and 0.3.0 share `tidewater-peer/3`, and 0.3.0 must still link. |
| By what its greeting lacks | Chosen. Only releases before 0.3.0 leave `supports` out. |

0.1.0 never gets as far as a link's greeting, since it refuses the protocol's name. That was found by searching an error's text for
"no application protocol". Now any alert from the peer during a link's handshake gives the upgrade step, and `crypto/tls` marks those in a field.

Both sides greet at once, so a node of 0.2.0 takes the link for open until the new node hangs up, and dials again every 100 ms.
Reading before speaking would spare it that, but changes every handshake for the sake of a mistake. The test shows that an old majority goes on saving writes beside such a node.

## The upgrade with a pause

0.3.0 let a network of 0.1.0 upgrade node by node, with a cause `other-release` that told the operator to go on, and `node migrate` to
build the new state beside a running node. On 5 million entries that cut the pause from 6.3 s to 0.9 s. Both are gone: such a network
stops all nodes, and starts them again. The cost is the migration's 3 CPU seconds for each million rows, inside the pause. In return
180 lines that linked the files of a live Pebble database are gone, with the reader of a live archive that only they used.

The vote has to come first, on the old release, since a node that is not accepted gets no link and so commits nothing. The tests hold
that vote with the real commands of 0.1.0 and 0.2.0, and then go from `apply` 1 or 2 to 4 in one step.

## Who waits for the vote

In 0.3.0 only a folder of 0.1.0 waited, since 0.2.0 could read all that 0.3.0 wrote. Three rules were considered for 0.4.0.

1. **Wait if the counter is an earlier release's.** A node whose counter is lost would then migrate its folder before the vote.
2. **Wait if the counter or the folder is.** A new node that is started on the wrong release would still fence its counter. And with the fence
   set, an old folder that is put back would be migrated.
3. **Wait unless this release has claimed the counter, or the directory accepts it.** Chosen. It looks at no data folder, and is the shortest.

The wait asks only whether the code version is accepted. It used to check the node's whole report, which under rule 3 would have kept
every new node closed until its admission.

Rule 3 has one cost. A new node of an old ledger begins with the genesis's directory, which does not accept 0.4.0, so it waits until a peer
shows it a newer one. A waiting node did not listen, and one whose seeds were stale would have waited for ever, although the voters were
calling it. So it now answers greetings. That also lets `status` show the command to vote on, where it showed "connection refused".

"Changes nothing" was first taken to mean the data folder and the counter. But the node also saved `directory.json` as it learned, and would
have erased its key on retirement. Both now begin after the wait, and the test compares every file of the node's folder.

## What the tests pin

- **Stored folders of 0.3.0,** made by its real program with the scripts beside them. The damaged one was wrong at first: the script put back
  an archive's `.entries` without its `.index`. The stand-in's index had other offsets, so 0.3.0 itself could not read 384 entries that were
  all on the disk. The fixture now has both files, so that it asks of later releases only what 0.3.0 could do.
- **Versions 1 to 3 of `apply`.** The stored ledgers replay them, but hold only a few hundred writes, all saved. `trade/frozen_test.go` adds
  digests of 180,000 random events, with their denials, taken in a checkout of 0.3.0. Governance has only the replays and its own tests of each version.
- **The fence,** with the real 0.3.0: all 80 orders of vote, start, kill, going back and restoring a copy, of which four run by default.
  Every restart checks both rules, where the old test checked only that the end was sound.
- **The fault scenario `go-back`** only relabels one build, so it cannot see two releases disagree. The scenario `upgrade` runs the real last release.

## A halt that the orders found

One of the first 80 runs, "vote, restore, kill, back, start", never committed again. The fence moves the counter's file into a folder, and then
gives that folder the file's name. The kill fell between the two renames, which are a sync apart. 0.3.0 found no counter, and began a new one. The
importer had foreseen only an empty file there, so it took the new counter for the true one, and the node distrusted its own sound disk. Another
node was on an old copy, so no majority was left.

I had seen that window when I read the code, and had judged it too narrow to matter. On a busy disk it is several milliseconds of a start of 100.

An exchange of the two names in one step would close it, but the file system interface that the crash tests use has none. So the moved file
now counts, unless the node has signed or voted under the new counter. In that case the others have confirmed the node, or it has a vote to keep.

After the fix all 80 orders passed, and again once the archive was made of packs.

## Measured

These are single runs on 4 shared cores of a busy machine, with the real 0.3.0, after packs, labels and proved elections were in.

| run | result |
|---|---|
| 4 nodes and 2.3 million entries. For 60 s the old `bench` offers 2,000 writes/s and the new one 1,000, while each node is restarted on 0.4.0 and converts its archive, and `apply` rises to 4. | The slowest write took 64 ms, and none was unknown or wrong. Each node was ready about 2 s after it was told to stop. The audit passed. The old `audit` stops at the rise, and says to upgrade it. |
| 1.3 million entries, under 1,000 writes/s. A wiped node of each release fetches a snapshot and the history from nodes of the other, and a new node of 0.3.0 replaces an upgraded one. | Each was whole within about 4 s. The slowest write took 70 ms. |
| The fault scenario `upgrade`, with 4 to 7 voters and seeds 2 to 9. | Every promise held. With majorities up, the worst wait was 0.87 s. |

## One place

Each migration is in a file `earlier.go` beside the format that it leads to, and [one table](../../docs/upgrading.md#what-a-node-migrates) lists them.
A package of their own was the plan. But each needs the private writers of its format, such as the store's import and the counter's pages, and
exporting those for one caller would have widened four interfaces for good.

## Lines

| | deleted | added |
|---|---|---|
| the node and its commands | 449 | 170 |
| tests and labs | 712 | 1,037 |

That leaves out the counter, the data folder, consensus and the SDK, whose code for old releases went with their own changes.

## The floor of 0.6.0

Release 0.6.0 runs only beside 0.5.0. Older networks upgrade with a pause, or by way of 0.5.0. Three refusals keep it so, and each gives the step to take:

| who meets whom | how it tells |
|---|---|
| a node, an older node | The greeting supports less than version 5. |
| a node, a client of 0.4.0 | Its Hello promises fences, but no renewal. Only writes are turned away. |
| a client, an older node | It asks for the node's status, but only while the ledger still accepts a release that old. It then sends no write to that node, or under it as leader. Reads and `status` go on, since an upgrade needs them. |

We first meant to have the client refuse any ledger that accepts an old release. That would have stopped every network which had not yet dropped one, and the vote to drop it.

The client's check is not airtight. It misses an old leader that it cannot reach, or whose status it has yet to hear, behind an entry node of 0.5.0. Clients from before 0.4.0 send no Hello, so a node cannot tell them
from any other program that speaks the protocol. They get what such programs get.

**Deleted:** the client's own objections for leaders of 0.4.0, which cost each event a read under version 4; agreement between reads of different sizes; every branch on whether a node had taken the Hello;
`lacksMarks` and its five uses; the care for peers that cannot name members' clocks; the server's two checks of the version; the first mark of a fence; the second lock on an export; and the separate promise of renewal.

**Kept:** the client's fallback for a node that lacks After, since 0.5.0 lacks it under rules before version 4; the suffixes in the name of a forwarded line, which 0.5.0 sends; and all that reads stored data.

## Each migration in detail

The code is in the files named `earlier*.go`, beside each format.

| what | written by | what happens to it |
|---|---|---|
| the platform counter | 0.1.0 to 0.3.0 | Its file moves into a folder of the same name, and gets the new format. The `NODE.counter` of 0.1.0 is imported, and an empty folder takes its place. So upgrade together any namesakes that share a platform folder and whose ledgers began under 0.1.0. |
| `ledger-id` and `data.volumes` | 0.1.0 to 0.3.0 | Each part gets a label, which earlier releases refuse as another ledger's. Releases before 0.3.0 marked only `data/`, so the other parts are judged by their first entry, by whether the archive fits the base, and by the ledger that the state names. If their archive is on a volume and is still empty, the node waits until you vouch that the volume is not late. |
| the archive's `P.entries` and `P.index`, remnants and `P.missed` | 0.1.0 to 0.3.0 | The start only renames the archive's files, to `*.entries-old` and `*.index-old`, and serves them. The node then copies them into packs, newest first, at about 5 MB a second, and removes each once its packs have been read back. Each step waits until the disk has room for twice the file and 32 MiB more. A file with a hole stays until the hole is filled. Remnants become drafts, and the notes are removed. A file that is put back later under its old name is taken in the same way, with or without its index. No release can bring back a file that was overwritten before this first start. |
| `data/state/rows`, a Pebble database | 0.1.0 | The rows are copied to the store and checked against the digest. Only then are the old files removed. If they are damaged, the state is rebuilt as after any damage. A node that once went back to 0.1.0 has both stores, and keeps the one that is further. |

By the rate of 3 CPU seconds for a million rows, 720 million rows take an estimated 5 minutes on 8 cores.

A release before 0.4.0 stops at its start on a migrated node, and says that the platform counter `is a directory`, or that the data folder holds another ledger. The failed start costs the node nothing. Going back to 0.4.0 or 0.5.0 is not tested.
