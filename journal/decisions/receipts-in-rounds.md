# A bulk issue's receipts

## The problem

A bulk issue with `--receipts` ran at 3,000 to 4,000 bills a second, and at about 18,000 without them. Each receipt's file was locked, written, synced and renamed, and then its folder was synced.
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

## Each change alone

Twelve voters and the command shared the quiet machine. These are single runs of 60,000 lines that each name a file. About 2 s of each is reading, of which 1 s is the wait that shows that the last file has stopped changing.
0.5.0 would take about 16 s, going by its runs of 30,000 and 100,000.

| change | seconds | kept |
|---|---|---|
| links from a folder of the round's own, 16 rounds of 256 at once, `fsync` for each file | 7.7 | yes |
| the same with `GOGC=800`; without `sync_file_range` too; or in 8 rounds of 512 | 7.0; 6.4; 5.9 | only the larger rounds |
| the looks after the links on 8 threads, in 8 rounds of 512 | 6.5; the folder is held for 30 µs a file, against 37 to 48 | yes |
| `syncfs` as a hint, and then `fsync` for each file | 7.1 | no |
| `syncfs` in place of `fsync` for each file | 5.9, and 11 s in the kernel against 18 | yes |
| items are packed where they are read | no change in the reading, 2.05 against 2.13 | yes, for the runs |
| lines are read in runs of 32 | reading takes 9 µs a line, against 17 | yes |
| workers take further jobs, and need no new stacks | a tenth less CPU without receipts, on two busy cores | yes |
| a receipt's JSON is not compacted before it is indented | 3% of the command's CPU, by its profile | yes |
| at 100,000 lines on a busier host: 256 MB more heap; 24 rounds at once | 6.9; 8.0, against 8.2 | no; the first costs a small machine too much |

**`syncfs` has a price.** It also writes what other programs have left unwritten. On a busy machine the small program once took 397 µs a file for it, against 16, and a whole issue of 15,000 took 5.9 and 2.9 s, against 5.1 and 3.4 with `fsync`.
So it is used only for rounds of 256 or more. It is also used only on ext4 and XFS, since a share or FUSE may not pass it on. Only ext4 without a journal was measured, and no power was cut: the tests check the order of the calls.

## The result

100,000 lines, in three alternating runs of 01f8fcb3 and db7a5842:

| seconds | 0.5.0 | now | now, sealed |
|---|---|---|---|
| all | 25.9, 24.2, 24.0 | 6.5, 6.2, 5.9 | 7.8, 7.3, 7.0 |
| the command's CPU | 96, 91, 90 | 36, 35, 34 | 71, 70, 67 |

**That is 3.9 times, and 3.3 sealed. It misses the least goal of 5, and the target of 10.** Five times would be 4.8 s. The wait and the reading take about 2 s before anything may be sent, and the links and their looks, which go one round
at a time, take another 3. To get further, receipts would have to be spread over several folders, which changes what users get.
