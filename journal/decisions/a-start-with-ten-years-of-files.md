# A start with ten years of files

**The problem.** A node with ten years' counts of packs and tables [was ready 2.4 to 3.3 s after a kill](../measurements/a-billion-entries.md#ten-years-of-files). The goal is 2 s, and the target 1 s.
**It now takes 1.1 s in the median, and took 1.6 s at worst.** So the goal is met, and the target is narrowly missed.

## Method

[The same patch](../measurements/a-billion-entries.patch) and ten million entries gave each of three voters 78,000 packs and about 16,000 tables, on ext4. We killed a follower, started it 1.5 s later, and asked `/readyz` every 20 ms.
The nodes had three threads each, and shared six cores (Zen 4) of a busy machine, whose other users wrote to the same disk. There was no load. The files' names and sizes were in the kernel's cache, and the node had noted its packs' fingerprints.

**Only the counts were real.** Real tables add the reading of up to 1.5 GB of filters and separators, which is half a second at 3 GB/s. We timed no start after a reboot.

## Where the time went

| step, one after the other | seconds | of the processor |
|---|---|---|
| two listings and two `syncfs` | 0.2 | 0.15 |
| the state | 0.73 | 0.75: opening files 0.56, of which the check for a moved folder 0.2 |
| the ledger | 0.72 | 1.45: a `stat` of each pack 0.4, the root at its end 0.3, the segments' roots 0.17, the catalog 0.17 |
| links, and being confirmed | 0.04 | |

The kernel's part of the checks is a `stat` for each pack and a read for each table. That is 0.7 s of processor time, or 0.25 s on three threads.

## What each change gains

Each row adds to the one above. The four builds took turns, nine times each.

| | median, s | all nine |
|---|---|---|
| before | 1.85 | 1.41, 1.54, 1.79, 1.81, 1.85, 1.88, 2.19, 2.30, 2.67 |
| The state and the ledger open side by side. | 1.47 | 1.15, 1.29, 1.31, 1.40, 1.47, 1.49, 1.54, 1.57, 1.58 |
| A table that could not stay open anyway is read with three calls of the system. | 1.40 | 1.03, 1.10, 1.28, 1.38, 1.40, 1.47, 1.50, 1.56, 1.63 |
| The packs are looked up while the segments' roots are proved, and the catalog's maps get their size at once. | 1.09 | 0.84, 1.01, 1.03, 1.07, 1.09, 1.35, 1.46, 1.51, 1.62 |

The old build was quicker here than in the first measurement, so the gain is 0.75 s and no more. Only the first step is larger than the noise. The second cuts the processor time for the tables from 0.76 to 0.45 s, but the ledger is the slower of the two by then.
In three earlier pairs the last change showed no gain: 1.02, 1.22 and 1.59 s against 1.67, 1.16 and 1.24.

Every check is still made before the node is ready, and no file has changed its format. A ledger that has no label yet still opens after the state, so that a refused state leaves an earlier release's ledger as it was.

## What failed, or is left

- Reading 64 tables at once in place of 16 gave 1.15 and 1.37 s against 1.25 and 1.09. It is not kept.
- **A node that has yet to note its fingerprints took 8.1 to 8.3 s** before these changes, since it reads every pack, and that part is unchanged. It holds for the first three minutes or so after an upgrade or a copy of the folder.
- `syncfs` waits for what others have written to the volume. That took up to 1 s here, and 0.8 s of the slowest start in the table, which flatters the gain at the worst.
- The two stores still take 2 s of processor time. Hashes of segments in an array, in place of a map, would save about 0.4 s of it.
