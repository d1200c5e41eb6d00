# A bulk issue's receipts

## The problem

A bulk issue with `--receipts` ran at 3,000 to 4,000 bills a second, and at about 18,000 without. Each receipt's file was locked, written, synced and renamed, and then its folder was synced.
Users must get the same files, with the same safety: a name never shows part of a receipt, a bill that is reported as saved has its receipt on the disk, and no other receipt is lost.

## What the file system allows

A small program made 20,000 files of 3,900 bytes in one folder, 1,000 at a time, with no phase overlapping another. The machine was quiet, with 32 threads, and had ext4 without a journal on a virtual disk.

| µs a file | make and write | sync | name | all |
|---|---|---|---|---|
| `fsync` each from 32 threads, then rename | 32 | 50 | 29 | 111 |
| the same, after `sync_file_range` | 48 | 16 | 28 | 94 |
| one `syncfs`, then rename | 25 | 20 | 26 | 72 |
| `O_TMPFILE`, one `syncfs`, then link | 12 | 12 | 23 | 48 |

**A folder takes one change at a time, and each costs over 20 µs,** since ext4 scans a block of names twice for it. So a temporary name in the same folder allows about 18,000 files a second, and one change a file about 40,000.

## Options

| option | result |
|---|---|
| Keep each file's lock and rename, and share the syncs in rounds (0777f03f) | 12.0 to 13.0 s for 60,000 bills, which is 1.3 times 0.5.0. **Our first guess, that the syncs were the cost, was wrong.** Threads that make, rename and look up names took turns at the folder's lock, and had to be woken each time. |
| **Write and sync a round in a folder of its own, link it into place, and sync the folder once** | Chosen. One thread at a time changes the folder, once for each file. |
| `O_TMPFILE` | Not built. The file is synced with no links, so it needs a second sync after its link. Shares do not have it. |
| Write under the final name, or keep one log of receipts and sync the files later | Not built. After a power cut a name could hold part of a receipt. |
| One file for all receipts | Not built. Users send each receipt to another party. |

A link replaces nothing, so it needs no lock for its own sake. But another command may hold the name's lock, have found no file, and then rename its own over ours. So each link is followed by two looks: that nobody holds
the lock, and then that the file is still ours. That also holds beside a command of 0.5.0. A receipt that fails any step, or whose name is taken, goes the old way, which merges it or names the failure. So does every receipt on a share without links.
A run over a folder that already has its receipts is therefore no quicker than before.

A killed run leaves the folder `.new-batches`, which the next run removes.
