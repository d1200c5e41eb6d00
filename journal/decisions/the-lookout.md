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
