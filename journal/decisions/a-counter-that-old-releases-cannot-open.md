# A counter that old releases cannot open

**The problem.** The counter had to keep the mark and the switch to version 4, and release 0.3.0 had to be unable to vote or sign once 0.4.0 had. Going back and forth
had already cost a fork and a halt ([whose disk](whose-disk.md), [a vote that was forgotten](../bugs/disks/last-frames-of-a-majority-damaged.md)). Each fix added a note to the counter's page, or a guess from file times.

## What 0.3.0 really does

We read it before choosing. A counter file with no record of format 1 is a *new* counter. One that gives `EIO` is set aside, and is new too. Any other error in opening it stops the node.
A node with a new counter trusts no disk, but the others confirm it, and it then signs.

| option | why not, or why |
|---|---|
| A new format in the same file | 0.3.0 takes it for a lost counter, writes over it, is confirmed, and signs. The mark is gone. |
| A new file, and a record past every stamp in the old one | That was `recorded()`. It ends 0.3.0's trust in its disk, and not its signing. The new counter would then vouch for a disk that lacks what 0.3.0 had signed. |
| Fence only the data folder | The manual lets an operator wipe or restore that. |
| Have the members drop 0.3.0 | That vote comes after the upgrade, and the danger is during it. |
| A new file, and a link or a folder under the old name | 0.3.0 stops. But whoever removes the obstacle has two counters again, and neither knows which moved last. |
| **The old name becomes a folder, with the counter inside** | 0.2.0 and 0.3.0 stop with `is a directory`. Removing the obstacle removes the counter, which is a case that nodes already survive. |

A file cannot become a folder in one portable step. Our first plan built a copy in a draft folder. A crash would then have left a copy that goes stale while 0.3.0 runs on.
So the file itself is moved into the draft, and the draft is renamed. The reader takes both formats, and the first two writes replace the old pages, before any vote or signature.

One window is left. If the node dies between those two renames and 0.3.0 is started, it sees a lost counter, and signs once the others confirm it. That is safe, since 0.4.0 has done nothing yet, and
the next start of 0.4.0 takes 0.3.0's new file. Only if that file is deleted too does the stale one return, as if it had been restored.
We guessed that the window was too narrow to cost even time, and [one of the first 80 orders](a-floor-for-old-releases.md#a-halt-that-the-orders-found) halted in it. The moved file now wins unless the node has signed or voted under the new one.

The data folder has a [fence of its own](labels.md). With the real 0.3.0 we tried the upgraded folder beside the new counter, beside none, and beside a copy of the old one. It stopped each time.

## What the record holds

We first wrote a separate promise with the term, the name voted for and the mark. The consensus needed less: a node that goes by its counter treats its vote in that term as spent, and the mark's term is the log's last.
So the reach gained three fields, and the notes became fields of one record. An advance is still one write of one page. On a shared disk, three alternating runs of `BenchmarkCounterAdvance` gave
582, 391 and 395 µs before, and 409, 517 and 480 µs after. That is too noisy to show a difference, and it allocates 200 bytes more.

## Disks of 0.1.0

[Always comparing logs](whose-disk.md) was turned down in 0.2.0, since an upgrade should need only a majority. Networks of 0.1.0 now upgrade with a pause anyway, so every such disk is in doubt, and file times decide nothing.
That ends `peers-volume-of-0.1.0`. The price is that all voters must be up, or the operators must vouch for their disks.

A used counter of 0.1.0 beside the node's own puts the stamps of both in doubt. We tried to narrow that, by ignoring the old counter once the own one had advanced. On paper that halts a network which tried 0.2.0 and went back,
and `node vouch` would refuse its disks as old. So we kept the plain rule.

## Lines and tests

The package `platform` went from 973 to 855 lines, with `node vouch` in it. The commit that replaced the counter deleted 1,388 lines and added 874, with their tests.
`earlier_test.go` cuts the power at each step of both imports. The compatibility tests import counters that the real releases wrote, and start the real 0.3.0 in seeded orders of vote, start, kill, going back and restoring.
