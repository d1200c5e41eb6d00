# Damage and disks

## The problem

Six ways to harm a disk each needed a person or gave a false answer, on real processes:

| harm | what happened |
|---|---|
| remove an archive file | It was found one bundle at a time by the scrub, and never if it was open. |
| remove the newest archive files after a crash | Each replay met one bundle. After three the node told its owner to replace the disk. |
| delete `data/` under running nodes | They gave receipts for entries that were on no disk. |
| flip a bit inside two logs of three, while all are down | Both lost their stamps, and nothing committed again. |
| `EIO` from the state, the log or a base | The node exited at every start. |
| mount `data/` a second late | The node stamped the hidden folder. After a reboot of all, every real disk was behind its counter. |

## Knowing that a file is whole

Reading the whole index at each start costs 3% of the ledger, or 12 GB at 400 GB (arithmetic). Keeping each file's size in the
index or the base changes the format. I chose probes. A file written in order ends with its last bundle, and one that was
fetched ends with one of eight, since history comes in chunks. If no probe ends where the file does, the index is read; if that
disagrees, every record is. A probe can be fooled only by a file written out of order and then cut exactly after a probed record,
which the scrub finds.

Three things that I had not expected:

- A write hides a truncation. The writer appends at its remembered offset, and the file has the right size again. So each
  write to the archive compares the size first.
- A half-filled file passes the probes, because the stale slots of its old index point inside it. So a new hole is saved in the
  base before anything is filled in.
- Filling a hole wrote over the hole's old records, which may be the only copy if the fault was a passing one. It now writes after them.

Under load, a lost index of the newest file took 2.7 s to rebuild and logged 130 lines, since each append threw away the pass over
the file. The pass now survives appends, and a file gets one line.

## A gap in the log

| option | why not, or why |
|---|---|
| Make the lost entries an ordinary hole, by moving the base to the newest certificate | It needs the tree's edge there from a peer, and drops the sound entries between two gaps. With every log damaged, nobody has that edge. |
| Give the replica a log with a hole in its tail | Every rule of consensus would have to know of it. |
| **Patch before any replica starts** | Consensus sees either the ledger as it was, or a damaged one, as before. |

A patch writes nothing to the log. It archives the entries and moves the base past the gap, so the existing argument about crashes holds.
Gaps are closed one at a time, each against the first run of frames with a certificate. That is what lets three nodes with interleaved gaps
mend each other.

Only a certificate serves as proof. A root entry would also cover the last few frames, but a lost frame may have held a newer certificate, and
I had no argument that forgetting one is always safe.

Giving up costs the stamp for good. A timer alone would halt a network whose sound node boots five minutes late. So a node gives up only once
it has seen the others commit without it, which is also the only case in which giving up helps.

The simulator flips bits in logs at 20% or 60% of crashes. In 3,000 seeds it patched 1,275 logs and gave up 73 gaps, with no violation.

## Removed and covered folders

A poll alone leaves receipts for a deleted log, so the log checks its name after each sync: two `stat` calls beside an `fdatasync`.

Noticing a late mount is not enough either. Until then the stores create and remove files by name, and those names lead into the real
volume: a new `2.log` would have emptied the real one. So every operation by name first checks the folders. `os.Root` would close the last
microseconds too, but Pebble's file system has no form that uses it.

Mounts are told by a rename of a file that does not exist, which Linux refuses with `EXDEV` first. Device numbers miss bind mounts.

With bind mounts that came 1 s late, on each of three nodes in turn and then on all, the release before commits nothing at the end. This
one commits after every step, with and without `data.volumes`.

## Under load

Three nodes took 10,000 writes/s for 80 s on a shared machine. In turn I removed an archive file, all indexes, all logs, `state/rows`, its tables,
`state/`, `archive/` and `data/`. No answer was wrong or unknown, and the slowest write took 122 ms. Each node was ready again within 11 s.
