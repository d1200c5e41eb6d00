# The targets of 0.6.0, and what was measured

**The release meets its goals for safety and for joins. It misses most of those for rates, for the processor's time and for the bound of 2 s.**
A *least* figure had to hold, and a *target* was the aim. Most figures are of dab14bad. The release differs from that by [one rule of elections](../bugs/consensus/ousted-leader-was-needed.md), which acts only after a leader has been ousted for its line.
Figures marked * are of an earlier build of this release, and were not taken again.

## The main job

| | least | target | measured | |
|---|---|---|---|---|
| singly signed writes a second, held for 60 s | 200,000 | 250,000 | [200,000 held in one run of three](last-soak-of-0.6.0.md#top-rates); 170,000 and 140,000 did not, in one each | **missed** |
| the same in batches of 64 | 600,000 | 800,000 | 600,000 timed out; 450,000 held in one run of two | **missed** |
| in three regions, with a p99 within 150 ms of the round trip | 250,000 | 400,000 | two runs of three carried 250,000, with a worst p99 of 300 and 381 ms; [an earlier run](../measurements/where-the-time-goes.md) had met it | **missed** |
| the nodes' CPU at the peak, against 0.5.0 | 0.75 | 0.6 | [0.92](../measurements/release-0.6.0.md) | **missed** |
| the p99 there, against 0.5.0 | 2 ms more | | 10.7 ms against 9.5 | met |
| a lone write, against 0.5.0 | no longer | | a p50 of 3.0 ms against 2.9 | not shown |
| bulk issue with receipts, against 0.5.0 | 5 times | 10 | 4.2, or 3.2 sealed | **missed** |
| a node's memory at any rate | 2 GB | | at most 1,975 MiB, under overload | at the limit |
| the sealed p99, against the clear | 1.2 times | | [4.9 on one machine](../measurements/sealed-on-one-machine.md); between regions the generators fell [seconds behind](last-soak-of-0.6.0.md#the-rates) | **missed** |
| the voters' CPU, sealed against clear | 1.2 times | | 1.23 on one machine, and 1.3 on twelve | **missed** |

## The bound of 2 s

| | least | target | measured | |
|---|---|---|---|---|
| a region's voters start again, or a cut heals | 1 s | no longer than before | the worst wait of each such fault, with its loss and its return, was [0.58 to 1.43 s](last-soak-of-0.6.0.md#the-other-faults); the returns were not timed apart | under 2 s; 1 s not shown |
| the last waiting write after a 10 s power cut | 2 s | 1.5 s | 1.46 to 1.94 s six times, and 2.45 once, from when a majority had opened its stores; counted from the processes' start, five of seven are late | **missed** |
| a new write after that cut | 2 s | 1 s | 0.67 to 1.06 s | met |
| a delay that grows gradually | 2 s | | [0.76 s in the scenario](check-of-0.6.0.md#every-scenario), and [1.64 to 1.72 s under load](../bugs/links/creep-passes-for-a-queue.md); a trial that misses still costs up to 9 s in the simulator | partly met |
| half an hour of faults and two changes of nodes | no late write | | late after one of 48 faults | **missed** |
| listed cases of late writes | 5 | | [23](../../docs/known-issues.md) | **missed** |

## A large ledger

| | least | target | measured | |
|---|---|---|---|---|
| a joiner's snapshot at 1 Gbit/s | 90 MB/s | a year's state in 8 minutes | [108 to 113](../decisions/join-at-link-speed.md)*; 80 on the billion, with a shared disk* | met, but for the billion |
| the same with no limit | 200 MB/s | 500 | 262 to 380*, from memory | met |
| the others' p99 meanwhile | 1.5 times | 1.2 | up to 1.21, and once 1.56* | mostly met |
| ready after a kill, with ten years' packs | 2 s | 1 s | [0.8 to 1.6 s](../decisions/a-start-with-ten-years-of-files.md)*, with tiny files | met |
| an audit's last rate against its first | 0.8 | a million entries a second | [0.65 and 0.798](../decisions/an-audit-that-keeps-its-rate.md) on 600 million entries* | **missed** |
| a node's memory | 3 GB | | [1.6 GB, and 2.0 on a joiner](../measurements/a-billion-entries.md)* | met |
| real entries | a billion | two billion | a billion*, clear, on three voters | met |

## Safety, and the project

| | measured | |
|---|---|---|
| no known loss, and no wrong answer under version 6 | None is open. Three wrong answers stay until a ledger has voted in version 6. | met |
| a record under faults keeps every promise | [No loss, wrong answer or leak](check-of-0.6.0.md); four of 54 scenarios had late writes, and three after the last fix. | met, but for the 2 s |
| the scripts of earlier finds | [All 209 hold](old-finds-on-0.6.0.md), 17 of them in a new form. After the last fix [one could not be set up](check-of-0.6.0.md#again-after-the-last-fix) in the whole run. | met |
| 100,000 new seeds of the simulator | From 10,000,000: 35,000 plain, 26,000 with a recovery, 25,000 with wrong clocks and 14,000 with strays. [One failed](../bugs/consensus/ousted-leader-was-needed.md) on dab14bad. After its fix the same 100,000 all passed. Other kinds of run have [four late seeds](../bugs/links/creep-passes-for-a-queue.md), of 2.0 to 2.3 s, and eight of the strays showed `fences-under-version-5`. | met |
| an upgrade of 0.5.0, and the data of five releases | [All held.](release-0.6.0.md) | met |
| the manual has under 60,000 words | just under, with the README | met |
| the client is split, and no write's meaning is in a context | [Two packages have left it](../decisions/the-clients-parts.md), and it still has 15,600 lines. | met |
| CI takes under 20 minutes, and passes three times in a row | one whole run of the final code passed all 34 jobs, in 25 minutes | **missed** |
