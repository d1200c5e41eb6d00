# Labels, and an operator's word

**The problem.** A node that takes a late volume for an empty disk catches up in the bare folder, and its true disk is then behind its counter. A rolling reboot so stopped all writes.
Release 0.3.0 noted six kinds of word for each part: mounts, devices, inodes, the way through links, and the place in `/proc/self/mountinfo`. It still went on with
an old copy in the bare folder, and with a young ledger's late archive. Those cases look the same as a deliberate restore and a new volume, so no further guess could fix them.

**The design.** Each part has a label with its ledger, node and part. The list beside `data/` says only which parts were mounts or links. A listed part without its current label is waited for.
The one question still put to the system is whether a folder is a mount point or a link now.

## Telling an old copy

| option | why not, or why |
|---|---|
| Open the stores, and compare the stamp with the counter | Opening writes, and sets a newer state aside. It also says nothing about the archive. |
| Compare the archive with the base | A young archive is rightly empty, and a missing file is ordinary damage, which should heal without an operator. |
| Put the counter's stamp in each label | A node that never advanced in one start leaves a copy with the same stamp as the next. |
| Rewrite the labels every few seconds | More syncs beside every commit. |
| **Count openings in the labels and in the list** | A copy under a mount point was made before the node first ran on the volume, so its number is always lower. It costs up to five small files at a start, and only with volumes. |
| **Also read the log's stamp without opening it** | It catches a snapshot of a running node, and an old copy at the first start after 0.3.0, when there is no number yet. |

We kept the last two. A damaged log, or one that lacks only its last 32 syncs, is not waited for, since it heals by itself. Nor is an old `state/`, which can be computed again.
A missing `state/` volume is waited for, as before, or the state would be rebuilt on the root disk.

The label lives in `ledger-id`, where earlier releases keep the ledger's id under a checksum. They read a sound label as another ledger's id, and stop. So the label is also the folder's fence,
and one rename puts up both. A file of a new name would have needed a second step, with a crash in between.

A node that sees its open volume emptied labels it again before it reopens its stores. It knows that the folder is still the same, and the manual promises that it recovers.

## What it costs

An operator who empties or restores a volume on purpose must now say so. So must one whose `data/` is a mount only inside a sandbox, after wiping it.
A copy of the archive's volume that was made while the node ran still passes at the next start. The node then fetches what it lacks.

## Three words, not one

The plan had a bare `node vouch`, which would do whatever the node needed. Then an operator who only meant that a volume was not late, and ran the command twice, would also have declared that the counter
was not restored. The first statement costs at most a catch-up, and the second can lose writes. So `--for` names the fact, and `status` prints the whole command.
The counter refuses a word for a disk that it knows to be old.

A lost counter beside a sound disk had no way back at all, and `status` blamed the disk. It now has a cause of its own, and `--for disk` serves it too.

## Lines and tests

The package `datadir` went from 1,257 to 1,312 lines, so it did not shrink. 431 lines were deleted, among them all of `mounts.go`, and 515 added. The rest of the difference is the early migration, which went separately.
With the counter's change, 1,172 lines of Go were deleted and 1,355 added, and in tests 873 and 740. The additions include the new command.

`volumes_test.go` has each case in the comment of package datadir, and a power cut at each step of an opening. `old-copy-under-late-volume` and `young-archive-late-at-upgrade` are plain tests there.
`vouch_test.go` runs the command on real processes. The older scripts with real mounts, for a linked volume, another ledger's archive and a move to a larger disk, still hold.
