# Limits on each connection do not bound a node

**Problem.** Memory had been measured only as peak resident size. In a cgroup of 2 GB, one member's 200 connections with 100 gets of 4 MB
each got a node killed. 4,000 connections with all but the last byte of a 1 MiB frame took it to 1.94 GB. Every connection was within its limits.

**Options.** A shared budget that each frame takes from and gives back costs every write two contended atomics, and refuses whoever comes
last, not whoever floods. So the hub counts what connections hold only after each 16 MiB that passes, and closes those of the party that holds most.
Reads that wait have a count of their own. A get whose reply proves large starts again in a slot with the scans.

| load on one node | before | after |
|---|---|---|
| unfinished frames of 1 MiB | 1.94 GB with 4,000 | 0.81 GB with 12,000 |
| 200 connections of large gets | killed | 0.89 GB |
| scans that nobody reads | 1.66 GB with 300 connections | 0.86 GB with 2,000 |
| 819,200 reads that wait | 0.94 GB, and most unanswered after 8 s | 0.34 GB, and the excess busy within 2 s |

**A document of 6 million keys** took the gateway 11 to 13 s. Keeping each key's first bytes beside its offsets gained less than a busy machine's
noise on one document, and broke the bound on memory for each key. The gateway now refuses more than a million values. The commands do not, since old receipts must verify.
