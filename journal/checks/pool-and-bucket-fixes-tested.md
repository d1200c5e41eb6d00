# A test of the changes to recovery and buckets since 485f48ad

This was an independent test, by a model, of 30 minutes. It began at commit 8794c2b5, and went on at 6aaf27a9, where all the finds show. The first three were run again at 180cab26: the first two still show there, and the third is fixed.

## What was run, and held

All runs used the real programs, and the buckets were on SeaweedFS.

- Three recoveries in a row ran under load, with kills, pauses and damage. An earlier test's checker found no fault in 21,958 calls and 11,069 receipts.
- 600 plans pooled a base with one random wrong bit and a sound copy. All reached the full size, though some lost earlier history, as below.
- Some hundred plans pooled bases, disks and exports of void, followed and replaced orders, in different combinations.
- Snapshots of 630,000 entries, of one age and of two, had wrong bits, cut objects or missing objects. All seven cases joined, in 16 s at most.
- Past a loss, four nodes with 150,000 bills had adjoining, random or long runs of bad pages. They came back in 14 to 56 s, also with two nodes of 0.4.0.
- 18 exports were killed at different points before a recovery. 17 set their void bundles aside and gave clean plans. One had already stored its anchor, and was rightly refused.
- Voters that 0.4.0 had installed opened under the accepted 0.5.0, also from a state and after a crash.
- 100 profiles of a dropped fork were each warned by their first read, and 100 by their first write.

## Finds

### The short pack around a snapshot is never uploaded under load (`rcv7-part-past-snapshot-never-uploads`)

**Severity.** High. It breaks P156, P166 and docs/bucket.md.

The members accept a loss of 32 entries, and writes go on at a few thousand a second. The upload of the short pack around the snapshot fails at each try, and the node reports `bucket-failing`. After all disks were lost, a plan from four sound buckets had 59 of over 13,000 entries.

**Cause.** `partsWantedUntil` in `offload/parts.go` returns the snapshot's size plus 4,096, which is mostly no multiple of 32. `WritePack` writes whole bundles, and compares their root with that at the unaligned end. So only parts that end at the archive's end succeed.

The control stays within 4,096 entries of the snapshot. 485f48ad had no short packs, and also restored nothing. This is a gap in the fix 6afccf56.

### A base takes its earlier history from one source only (`rcv7-plan-carries-one-sources-history`)

**Severity.** Medium to high. It breaks P159, and "damage costs nothing if another source has those entries".

A base starts at a state. Two pooled disks each have one wrong bit, in different bundles, and the new nodes lack one of those ranges. With `--base`, an earlier base with one wrong bit is pooled before a sound copy, and the new nodes lack all of its earlier history. The plan lists no loss. The entries remain only in the old sources.

**Cause.** `State.Earlier` in `pool/state.go` skips what its one disk lacks. `State.carried` in `pool/base.go` reads only the base that gave the state, and stops at its first bad stretch.

The control has no such damage. 485f48ad has the case of disks too. It could not pool a base.

### New nodes do not read their buckets' short packs (`rcv7-new-nodes-ignore-buckets-parts`)

**Severity.** Medium. It breaks P166.

After a recovery from buckets past an accepted loss, the new nodes have their members' buckets. `status` calls about 1,900 entries lost, and no node gives their receipts, though all four buckets have them.

**Cause.** Nodes fill holes only from full packs.

The control copies the short packs into the archives by hand. 485f48ad uploaded no short packs. It no longer shows at 180cab26.

### Each write command takes 2 s after a recovery from a state (`rcv7-commands-wait-for-old-checkpoint`)

**Severity.** Low to medium. It breaks P8 as a command's caller sees it, and "writes go on as usual" in docs/recovery.md.

A profile's last checkpoint lies in history that the new nodes lack. Each `record put` then takes 2.05 s instead of 0.05 s. No fork is needed.

**Cause.** `tellOfFork` asks for a receipt that no node has. It never gets an answer, so each `Close` waits for all of `forkPatience`.

In the control the profile was used just before the failure. 485f48ad does not have it.

### A piped feed is not refused for unmarked events of a dropped fork (`rcv7-pipe-on-dropped-fork`)

**Severity.** Low to medium. It breaks P87, P88 and P165.

A piped feed has handed out ten events of a fork's shorter side, with no mark yet. The recovery chooses the longer side. The feed exits 0, with at most the profile's general warning, and the reader's late `feed done` skips half of 20 kept writes. With `--old`, a cursor of 0.4.0 is told to undo from position 48, though its void events lie at 8 to 26. The known `reader-of-dropped-fork-misled` is about the other side.

**Cause.** By its behaviour, only the cursor is checked for a fork, and the record of what was handed out is compared only with the base's size. `noteUnrecorded` takes all below the certified size as kept.

In the control the reader has marked the events. 485f48ad has it too.

### A deleted bucket makes one account count as two (`rcv7-deleted-bucket-unshares-account`)

**Severity.** Low. It breaks P150 and P152.

Two nodes have one key at one server, and know it. While n1 is down, its bucket is deleted and later restored. n2 loses its warning and drops its pack meanwhile. Afterwards both are warned, but neither has the pack on disk, and `status` counts four copies. If n1 stays up, it takes the pack back to its disk.

**Cause.** `locateNamesakes` takes "no such bucket" as proof of a second server, even after that server has shown the bucket.

The control deletes nothing. 485f48ad does not have it.

### Two damaged new voters never open under an accepted release (`rcv7-damaged-new-voters-stay-closed`)

**Severity.** Low. It breaks P136.

0.4.0 installs an order, and the four voters are first started on the accepted 0.5.0. Two have one wrong bit each, in different old bundles. They wait as `not-admitted`, and nothing commits in 40 s. With one damaged voter all four become ready.

**Cause.** `RosterOn` needs a whole replay. The two sound voters seem to have no proof of the directory to give before a first commit.

The control has no damage. 485f48ad halts too.

## Leads

- Twice, on busy cores, a profile's first `record get` gave no warning of a dropped fork. `Close` waits only if the client has verified a new certificate. It did not repeat in 110 tries.
- A base that ends at its own state, pooled alone, gives a plan that ends before the lost range unless its plan is installed or named. The signers' advice does not mention `--replaces`.
- After a recovery from a state, a void base with no certificate is taken for saved writes, and the plan lists a loss or a doubt.
- A plan still stops at a replaced order in packs, even with `--replaces`. The journal says so, but the README's list did not.
- A wrong bit near the end of a pooled base made the plan list a loss in 4 of 600 cases, though a sound copy was pooled too.
- An owner counts as one within the last two labels of a host's name, so unrelated servers under `co.uk` may count as one account. That was not run.
- Void short packs after a second recovery, and a joiner with a bucket while a voter is down, were not tried.
