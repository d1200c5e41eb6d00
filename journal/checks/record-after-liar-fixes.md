# The last changes to consensus, and a record under faults

A model that wrote none of the code tested commit 41d170d7. No saved write was lost, and no history forked. Four bugs were found.

## Method

An earlier driver recorded every call to unchanged node processes, and its unchanged checker judged the records. It checks survival, order, receipts, refusals, reads, sessions, feeds, votes, time and waits.
Directed scripts then tried the changes. A dishonest leader was a stand-in among unchanged programs.

## Records

Seven records hold 1,656,921 calls, 921,344 checks that a saved write survived, 158 elections and 20 changes of voters. Four also used gateways.
Three tests at a time shared 24 cores. The load average was 31, and 45 at most. Loads were far below the peak.

| voters | conditions besides pauses and cuts | calls | worst write |
|---|---|---|---|
| 12 | kills, 99 power cuts that drop unsynced data | 402,540 | 0.94 s |
| 12 | kills, three regions | 373,766 | 1.85 s |
| 12 | kills, with clock jumps among the faults drawn from | 199,329 | 0.96 s |
| 12 | faults mostly at the leader, about 4,000 entries/s | 174,793 | 0.42 s |
| 3 | kills, 35 power cuts | 120,213 | 0.86 s |
| 4 | largest requests, faults of 18 s | 222,007 | 0.83 s |
| 4 | kills, largest requests, two nodes of 0.4.0 | 164,273 | 1.16 s |

No timed write took over 2 s with a majority up. All checks held but one: two stale reads behind a narrow link took 3.5 and 3.9 s under a timeout of 1 s.
That fits the SDK's documented exception for an answer that is still arriving, but was not proved.

A separate load through 14 gateways made 82,592 writes and 67,266 reads. Only its check of lists failed, 85 times, and **this is not settled**.
The checker compares one page of 1,000 with the whole list, and this run had 3,891 issues of bills, so it is probably at fault. The record was not kept.

One further run gave no record, since the tester's choice of flags crashed the driver.

## Finds

Each showed at least twice, and its control held.

1. **`last6-more-right-members-leap-time`.** Four voters and one gateway start five hours fast. Four right owners hold ledger time. If seven more right members connect, all using and trusting one follower, time leaps for good, and a live offer lapses.
   Pings name those members without their clocks, so they count against the new cap. Release 0.4.0 leaps too.
2. **`last6-two-slow-clocks-halt-four`.** Power fails with one write in flight. Three of four voters return, two with slow clocks, and nothing commits in 25 s. Release 0.4.0 takes 0.1 s.
   The changelog admits this, but the README's known issues do not.
3. **`last6-old-node-hides-right-members`.** Beside a node of 0.4.0, whose pings name nobody, two slow members of twelve backdate writes by five hours after an outage. A lapsed offer is taken. Wholly old and wholly new sets hold.
4. **`last6-disowning-takes-minutes`.** A liar's rival tail is dropped at 256 root entries a heartbeat. With the liar shunned and dead, writes waited 5.7, 9.3 and 23.6 s for 5, 8 and 20 MiB.
   By extrapolation, the new bound allows a minute, or more between regions. A trial of 40 MiB was not set up in time.

## Trials that held

- The original `core6-liar-ratchets-time` and `core6-liar-splits-terms` held, once each.
- A voter with a rival tail that lacked 70 MiB of committed records came back in four trials, with waits of 2.0 to 3.1 s.
- An heir passed a full tail over 100 Mbit/s. That write waited 4.5 s, which is over the README's 3.3 s after a liar.

## Verdict on the replaced scripts

`core6-liar-long-tail-halts` and `core6-liar-overfills-voters` are as strict as the originals. Their sizes, timeouts and verdicts are unchanged.
Both hold on this commit, and both show their bug on the commit before the fix, once the liar's one count of bytes has its old spelling.

They have three weak points. Any stall of 3 s shortens the lie, and nothing asserts that the tail became full. Their controls now reach the bound too. They run only when named.

## Leads with no time

- The gateway checker should follow pages, and be run again.
- Small writes that replace large rows keep the old values in memory. So a liar's tail within the bound may still take gigabytes.
- If voters of 0.4.0 hold over 48 MiB uncommitted, a needed new voter should refuse it, even after all are upgraded.
- No run had the peak load.

## The check of lists, repeated

Another model ran that load again for 60 s on d18e1f80, with pages of 20 and of 1,000. The old check failed on all 103 pages that were cut short, and passed on all 154 whole ones.
Every page was exactly the start of its true list, and named a next page if there was more. No list reached 1,000 items.
