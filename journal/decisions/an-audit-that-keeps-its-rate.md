# An audit that keeps its rate

**The problem.** The last fifth of [an audit of a billion entries](../measurements/a-billion-entries.md#the-audit) went at 0.47 of the first one's rate. The goal is 0.8.

**The stalls are gone, but the goal is not surely met.** In a model of 1.5 billion entries the ratio rose from 0.60 to 0.86 in the median, and was 0.74 at worst. With a cache that holds too few rows it is 0.70.
Two whole audits of 600 million real entries, on a crowded machine, gave 0.65 and 0.798 by the clock, and 0.77 and 0.78 by their profiles.

## The causes

The generated ledger's live bills grow with its size, and so does the store's base: by about 7 bytes an entry. Three costs follow it.

1. **The merge into the base had one core.** Once it took longer than sixteen new runs did, writes waited for it.
2. **The base was rewritten after a fixed number of entries,** so the cost for each entry grew with the ledger. It was 1.6 µs at 1.5 billion, beside 8 for all the rest. More cores only spread that.
3. **Rows that do not fit the cache cost a read each.** The traffic updates all live bills evenly, so no cache can do better than its share of them.

## The changes

- **A merge that falls behind gets more cores:** two at 18 runs, and one more with each run up to eight. A step cuts its keys at the inputs' separators, merges the pieces side by side, and commits them as one.
  So the manifest is as before, and a merge on one core can go on from it. A node does this too, but only where its merge had already lost all pace.
- **An audit's merges have no pace.** The pace protects a node's commits, and an audit has none. Each run that waits costs every look-up a probe.
- **An audit with a base of 3 GiB or more sends its flushes through tier 0,** which a rush otherwise skips. That costs one more merge of each row, 0.5 µs an entry, and the base is rewritten an eighth as often.
  The young runs' filters are then larger, so it also needs a cache of 2.3 GiB. A node's rush is too short to gain from this.

| option | why not |
|---|---|
| Cut the pieces at the base's own tables. | A table that has grown would split in two, and small ones would never join again. References have no table in the base at all. |
| Merge the runs of tier 2 with each other while the base is large. | It would bound the cost at any size. But earlier releases would take such a merge for one into the base, so it needs a new format. |
| Larger flushes | Their memory grows with the base, and comes out of the rows' cache. |

The third change moves the growth out by a factor of eight, and does not end it. At twenty billion entries with no bound on the live bills, the base would again cost about 3 µs an entry.

## Each change by itself, on a model of 1.5 billion entries

[A patch](an-audit-that-keeps-its-rate.patch) divides the store's flushes, tables and waits by `SCALE`, and sets the cache. With 32, a real ledger of 48 million entries makes the runs, tables and merges of 1.5 billion.
**The entries, rules and checks were real, and the sizes were not.** The state was in memory (tmpfs), so a read cost processor time but no wait. The model flatters the processor's caches, and replaces the manifest 32 times too often.

```sh
tidewater generate --dir net --node n1 --events 47280000 --bills 720000
SCALE=32 CACHE=275 tidewater audit net/nodes/n1/data/ledger/archive    # CORES=1 BULK=0 is the old store
```

Each audit had eight cores of an otherwise idle machine, four ran at once, and the two groups took turns three times. All ended as valid. The machine was slow at the start of the first round, which flatters its ratios.

| with the usual 6 bytes of cache for an entry | thousand entries a second: first fifth | last fifth | ratio | runs | µs an entry for the last fifth's merges |
|---|---|---|---|---|---|
| before | 666, 899, 901 | 496, 530, 542 | 0.74, 0.59, 0.60 | 49 | 1.9 |
| more cores | 682, 907, 898 | 622, 704, 714 | 0.91, 0.78, 0.80 | 42 | 2.2 |
| more cores, and no pace | 688, 913, 923 | 615, 685, 746 | 0.89, 0.75, 0.81 | 35 | 2.3 |
| more cores, and tier 0 | 675, 873, 846 | 602, 706, 701 | 0.89, 0.81, 0.83 | 48 | 1.7 |
| **all three** | 832, 930, 931 | 738, 686, 805 | 0.89, 0.74, 0.86 | 33 | 1.5 |

The cores give nearly all of the gain at this size. No pace gives 1 to 4% over the whole audit. Tier 0 only breaks even here, but its cost is flat: without it the merges' time rose from 1.0 to 2.2 µs over the five fifths.

| with 2.8 bytes, as on a machine of 8 GB | first fifth | last fifth | ratio | reads an entry in the last fifth |
|---|---|---|---|---|
| before | 798, 854, 878 | 570, 547, 598 | 0.71, 0.64, 0.68 | 0.45 |
| more cores, and no pace | 853, 898, 995 | 607, 608, 661 | 0.71, 0.68, 0.66 | 0.44 |
| **all three** | 810, 900, 929 | 662, 586, 650 | 0.82, 0.65, 0.70 | 0.51 |

**So with too little memory the goal is missed.** The reads take 1.5 to 2 µs an entry, and a real disk would have to give 300,000 of them a second.
An audit knows its future, so it could sort the keys of millions of entries, and read the base in order. That is not built.

## A model of three billion, mostly spoilt

We also ran 64 million entries with `SCALE=48`, on six cores each. The host withheld up to two fifths of the processor time, and most audits met our limit of 200 s. In the third and quietest round, with a tenth withheld:

| thousand entries a second, by fifths | | | | | |
|---|---|---|---|---|---|
| before | 455 | 353 | 263 | 199 | stopped |
| more cores | 470 | 374 | 370 | 351 | 318 |
| all three | 484 | 408 | 396 | 342 | 318 |
| before, with 2.8 bytes of cache | 457 | 363 | 255 | 188 | stopped |
| all three, with 2.8 bytes | 495 | 415 | 345 | 308 | 299 |

That is a ratio of 0.66, though the merges' time stayed at 1.8 to 2.2 µs after the first fifth, where without tier 0 it reached 3.5. Writes waited for flushes more and more.
We suspect the model, in which each of 48 times as many flushes lists a thousand tables. At a scale of 64 that took 5% of the processor, against 0.1% on the real ledger below. We did not prove it, **so 0.8 is not shown beyond 1.5 billion.**

## A whole audit of 600 million entries

The ledger had 599,555,981 entries: the standard mix in batches of 64, with clear documents, and 9 million bills that were only issued. Generating them took 29 minutes. The audit was the product as it is, with its own choice of cache.
It had six cores (Zen 4) of a virtual machine whose other 26 were overloaded with tests. Three fifths of the packs were on a shared disk. The rest, and the state of about 20 GB, were in memory (tmpfs).
It found the ledger valid after 978 s, in 4.3 GiB. We had no time to audit this ledger with the old build, or with a small cache.

| fifth | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| thousand entries a second | 732 | 651 | 652 | 617 | 476 |
| cores in use | 5.4 | 5.4 | 5.4 | 5.3 | 4.9 |
| cores that the host withheld | 0.03 | 0.04 | 0.03 | 0.06 | 0.23 |
| µs of processor time an entry | 7.4 | 8.3 | 8.3 | 8.6 | 10.3 |

It never fell to one core. The ratio was 0.84 after four fifths, and **0.65 at the end**, when the host was taking up to 0.9 of a core away, and all work had become slower.
To tell that noise from growth, we compared the share of the work that is the same for every entry: reading packs, parsing, the rules and the digest. It was 53% of the profile in the first fifth of a second audit, and 40% in the last minute of this one.
**That gives 0.77.** What grew was the merges, from 11 to 16%, and the store's look-ups, from 4 to 10%.

The second audit also ended as valid, with the same root. Its fifths went at 729, 406, 310, 570 and 582 thousand a second, so **its ratio was 0.798,** and 0.78 by the profile.
Tests took up to half of its cores in the middle three fifths. It had them to itself in the first and the last, which took 7.4 and 9.4 µs an entry.
