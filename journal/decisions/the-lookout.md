# A lookout for sealed numbers

Sealed calls did not reach the peak. Three generators of 8 cores stopped at 16,000 a second, and at 9,000 the p99 was [3.7 to 5.7 times the clear one](../measurements/where-the-time-goes.md). The aim is 1.2 times, for the p99 and for the voters' CPU.

## The limit

| what cannot be avoided | µs | how often in `bench --calls` | µs a call |
|---|---|---|---|
| An issuer proves a number | 110 | 0.15 | 17 |
| Each profile of a new holder checks that proof, once | 110 | at most 0.33 for each of three profiles | 36 to 110 |
| Sealing a transfer, and opening its answer | 8 | 0.85 | 7 |

So the peak needs 1.5 to 3.4 of the generators' 24 cores more than clear calls do. No far round trip is needed: a grant is in the feed of a near node as soon as its sender has a receipt.

## Where the rest went

A member that is told only a number must find the id. For a bill that had just come, a write did all this in turn:

1. It opened the book, and waited if that was being written.
2. It waited for the [skim](skimming-the-feed.md) ahead of it, and then its own skim asked the leader for the present position. That is up to two far round trips.
3. For each bill on the page, the skim fetched the first event as a JSON receipt, with a certificate of its own.

Meanwhile the book was filled with every state, which took a further receipt for each event that the feed lacked. In a generator's profile SQLite had 28%, receipts 15% and proofs 14%.

## Options

| option | verdict |
|---|---|
| **Pick many old entries in one binary call** | Built. It serves keys, the book and `feed --json`. |
| The same with no proofs, where two nodes agree | Written first, and dropped before it was timed. A label's number key would have rested on two nodes' word, where a receipt had proved it. With proofs, one node is enough. |
| **Follow the feed at a near node, and store only names** | Built. A miss hurries the lookout, and races it against the book and a skim. |
| Follow everyone's feed, which has every label | It would cost each profile 5 MB/s, and helps only with bills that are seconds old, as a benchmark's are. Not built. |
| Check a proof only when a caller names its number | It would save two of three checks here, since each member has three profiles. But the book would hold names that nobody has verified. Not built. |
| Put the number in the grant | It changes the formats and both verifiers, and the proof would still need the label. Not built. |

The lookout starts with the first write that misses the book, so a program that issues or only reads pays nothing. It ends a minute after the last write by number.
While a member gets more than about 800 grants a second, the book's states are put off. The first search after such a peak has that to catch up, as it has on a clear ledger.

**The question for fifteen machines:** what is the sealed p99 between three regions at the peak? On one machine no round trip is far.

## Between three regions

The method is that of [where the time goes](../measurements/where-the-time-goes.md#method), with `--shared --live 3000` for 16 s, on Zen 3. Each row is one run, and no answer was wrong or missing.
**The hosts took up to 4.2 of a generator's 8 cores, and 5.6 of a voter's,** so the clear p99 is far above its usual one too. Figures are for regions A, B and C.

| calls a second | p50, ms | p99, ms | cores of all voters | cores of a generator |
|---|---|---|---|---|
| 9,000 clear | 95, 95, 174 | 216, 121, 193 | 7.6 | 0.8 |
| 9,000 sealed, before (other machines, Zen 5) | 94, 101, 184 | 362, 603, 1,127 | | |
| 9,000 sealed, with picks alone | 117, 100, 200 | 1,469, 684, 1,884 | 10.4 | 2.7 to 3.1 |
| 9,000 sealed, with the lookout too | 99, 109, 188 | 211, 148, 233 | 8.8 | 2.1 to 2.4 |
| 25,000 clear | 106, 109, 184 | 189, 231, 251 | 11.1 | 1.3 |
| 25,000 sealed, with both; 20,000 were saved | 99, 124, **13,869** | 485, 264, **26,329** | 11.4 | 2.7 to 3.5 |
| the same again; 20,000 were saved | 173, 118, 187 | **16,687**, 826, 239 | 13.4 | 3.0 to 4.2 |

So picks alone do nothing for a write's wait. The far round trips were its cause, and the lookout removes them.

At the peak, the generator that lost about half of its cores fell behind in each run, and the others kept up. Its profile showed a quarter of its time wasted: skims read the same pages as the lookout,
their failures set the book filling, and a pick that took a second sent the client back to receipts. So a skim now waits for a lookout that has once caught up, a lookout that lags fills no book, and a pick has a quarter of the timeout.

### The final code at the peak

Fifteen other machines (Zen 5) ran clear, sealed, clear, sealed and sealed. The waits of the first two runs were lost, since the output was cut. These are the last three, which saved every call rightly.

| 25,000 calls a second | p50, ms | p99, ms | cores of all voters | cores of a generator |
|---|---|---|---|---|
| clear | 90, 93, 172 | 99, 123, 184 | 9.5 | 1.1 to 1.3 |
| sealed | 91, 96, 176 | 117, 126, 215 | 12.4 | 2.9 to 3.1 |
| sealed, while the host took 2.7 cores of B's generator | 92, 104, 176 | 104, **345**, 200 | 11.8 | 3.1 to 3.4 |

Five of the six sealed p99s are within 1.2 times the clear ones. B's clear generator had lost 1.6 cores, which flatters that region. The voters' CPU is 1.25 to 1.3 times, and I did not profile them.
These machines were faster and quieter than the first, so the runs do not show what the last three changes gain.

## With too few cores

On one machine of 32 threads, twelve voters had 20 and each of three generators 4. They offered the peak for 9 s, and the builds ran in turn. The host kept the threads waiting for 5 to 9 s in each second. This is the final code, and no answer was wrong or missing.

| | clear | sealed, before | sealed, after |
|---|---|---|---|
| saved a second | all | no generator had ended after 32 s | 16,100, 15,400, 17,500 |
| p99 of the worst generator, ms | 47, 17, 28 | | 9,519, 11,313, 9,716 |
| a generator's CPU for each call, µs | 137 to 158 | | 448 to 661 |
| cores of all voters | 11.7, 9.6, 10.7 | 13.1, 12.8, 13.5 | 12.0, 13.3, 12.3, for fewer calls |

So four threads are too few for a third of the peak, and the changes above do not alter that.

## A feed with states

One bank's feed had 71,437 of 161,712 entries. Four nodes and the command shared two cores of a busy machine. The output was the same. As text it takes 0.5 to 0.6 s.

| `feed --json` | seconds | before, in turn with it |
|---|---|---|
| with picks, and no description for an event that is only followed | 2.8 | 3.5 |
| and room for a page's events at once, and their pasts side by side | 2.6, 2.2, 1.6 | 4.3, 5.1, 3.2 |

I had expected receipts to be nearly all of it. But an event in memory is large, and growing the slice of a page's events took 15% of the time. What is left is spread over encoding JSON, the rules, and collecting garbage.

## What stands in the way

- **A generator needs 3.4 cores for a third of the peak, where clear calls need 1.3.** In a profile of one that kept up, checking proofs was 35%, making them 6%, sealing and opening texts about 8%, and the book 6%.
  Two of three checks are for bills that another profile of the member goes on to use. Checking on demand would save those, and needs a table of unverified names. A member with one gateway would gain little.
- **A call that comes just after its grant** still waits for up to four near round trips: the page, a second node's word on it, the row and the label. Between regions that is small. In one region it is more than the write's own wait.
- **A program's first miss,** and so each command's, still takes the far round trip of a skim.
- **A burst of issues** is unchanged. The proof is 110 of its 129 µs in `sealing`.
