# Keepers, sequels and cursors, used as an operator would

A model that had not written the code used the programs of 40db8a6f, with four voters as real processes on two cores. It found two ways for a feed's reader to miss an undo, and two lesser faults.
No saved write was lost without a recovery that said so, and nothing halted. The fixes have their own pages: [marks](../bugs/recovery/readers-share-marks.md), [what was handed out](../bugs/recovery/handed-out-events-cross-a-fork.md), [sequels](../bugs/recovery/altered-sequel-beats-sound.md) and [packs](../bugs/storage/full-pack-waits-on-quiet-ledger.md).

## What broke

Each case has a control without its trigger, which holds. The first two need a fork that the recovery's order does not name. Each fork was made from stopped copies of a network, whose sides ran one after the other at the same addresses.

### A gateway mixes the marks of two sides (`ops-gateway-mixes-sides`)

A reader has taken side A up to position 68 from a gateway. The gateway then reaches only side B, which has 35 entries, and a second reader streams all of B from the start. The members recover from B.
The first reader is told to undo from 35. It keeps 8 void events, and never gets 8 saved ones. Without the second reader it is told to undo from 15, and ends right.

If the gateway returns to A instead, the second reader goes on there with no refusal. A recovery from A tells it nothing, and it too has 8 wrong events.

**Cause, from reading.** `markPage` checks a shorter node only against the client's marks up to that node's size, and those may all lie before the fork. B's marks then join A's in `readings`, which is meant to be of one history.
`marksAt` merges them into the first reader's cursor, and `read.has` spares the second reader's cursor its check. The session keeps a member's feed and a gateway's pages from a shorter node, but not a stream of all writes, which is an auditor's default.

### What was handed out is not checked for its side (`ops-given-crosses-fork`)

The handler of `feed --exec` stores 8 events of side A, and dies before it exits 0. The cursor stays before the fork. The next run reaches the longer side B, and the handler skips the positions that it has, as the manual says.
After a recovery from B the feed exits 0. The reader keeps 8 void events, and lacks 8 saved ones. Without that run on B it is told to undo them.

**Cause, from reading.** `proveGiven` checks the record of what was handed out only after a recovery. Within an era `given.reach` replaces A's marks with B's.

### An altered sequel wins over a sound one (`ops-altered-sequel-beats-sound`)

Two copies of a bucket are pooled. The first has a sequel with one wrong bit, and with the hash of those bytes in its name. The base then ended at 262,132, where the second copy alone gave 262,313. The plan says of both copies that "the pool has no sound copy".
The signers are warned, and the other order of the sources gives the whole base. Plain damage leaves the name wrong and does no harm, so this takes a faulty or dishonest writer.

### A full pack waits on a quiet ledger (`ops-full-pack-waits-on-quiet-ledger`)

The manual says that a node uploads a pack once it is full, and the package's comment that a quiet ledger packs its entries within about 3 s. With a few hundred entries past a pack's end, the bucket still had no pack after 40 to 60 s, and `status` showed none to upload.
The last entries were in no short pack yet. In one run the upload came after 4,000 more writes, and two runs with 1,500 last writes did upload in time. By the code, only a write to the log wakes the packing, when enough is due. This matters only if all disks are lost meanwhile.

## What held

**Sequels.** A request lay across the end of a pack, with 16 writes in one run on SeaweedFS, and 200 in another on the scripts' own S3 server. All nodes were then destroyed.

| the pool | the plan |
|---|---|
| the bucket | It kept the request, and all up to the sequel's certificate. |
| a sequel that is missing, empty or has a wrong bit | It ended before the request, and named it. |
| a damaged copy and a sound one | It kept all. |
| no sequel, but the receipts of the rest | It kept the request. With one receipt less, it named that position. |
| after a first recovery, a void sequel beside a new one, with a void pack or a standing one | It took the new one. The second recovery worked, and its export passed the audit. |
| only the void sequel | It took nothing void. Where the pool then ended before the order, it refused. |

After both pairs of recoveries, `verify` accepted the sampled receipts whose entries the export had, and refused the others.

**Keepers and joins.** Two runs made 12 changes of one or two voters, on over 520,000 entries and at 400 writes a second. As few as two voters were keepers. Joiners were killed 35 times, leaders were killed or paused, and buckets were emptied.
Five changes had a kill just after the transition was logged, two of them of all nodes. Each retired node was destroyed as soon as `status` called that safe, and two voters then always had the old packs on disk.
All 140,000 writes were saved. In the first run the worst wait was 0.94 s. In the second it was 2.4 s, and only writes around the two kills of all nodes passed 2 s. That includes the outage, which was not timed apart.

The second run ended by emptying all buckets and destroying a keeper. Its export passed the audit, and had all 80,000 writes at their positions. The first run's export failed, since that auditor's profile knew only nodes that were gone, and the error said what to do.

**A path that turns slow and quick again.** Four clients wrote 200 records a second each, and two of them in chains of versions. The delay to each one's own node moved between 1 ms and 100 ms to 3 s each way, 14 times. One of two runs also killed three leaders.
No write failed, was saved twice or changed its order. Clients that reached all nodes waited 0.82 s at most, and went back to their own node. Those with one node passed 2 s only if its delay was 3 s, or 400 ms as a leader died.

**Cursors.** Six readers took pages of 1 to 100 events from two gateways at random, through three recoveries in a row, with four seeds. Nine of the twelve recoveries followed an unnamed fork, of which either side was the longer.
Each reader that did as it was told ended with the ledger's events. No reader in these runs used a stream.

## The changed tests

Each of these changes to the code, made in an overlay, fails the test that should catch it.

| change | test |
|---|---|
| A short node may serve a resumed cursor, or marks past a named fork count. | `TestAReaderThatIsResumedOnTheOtherSideOfAForkIsTold` |
| Sides are checked by node, and not by link. | `TestAReaderNeverCrossesToTheOtherSideOfAFork` |
| A joiner's checks are always limited, never limited, or limited to all cores. | `TestChecksLeaveABusyNodeSomeCores` |

The cursors' tests have only gained cases since 1ed4dfa1. The change to `room_test.go` is as strict as before without the race detector. Under it a bubble has one core, so the test cannot tell three quarters of the cores from all, and before the change it counted the wrong number there.

## Not tried

There was no heavy load, no sealed ledger and no fork with both sides running at once. No reader used a pipe, and no range was lost.
