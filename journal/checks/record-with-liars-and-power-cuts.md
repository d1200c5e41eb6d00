# The core under power cuts, full disks, clock jumps and a dishonest leader

A model that wrote none of the code tested commit ba674ce0. No saved write was lost, and no history forked. One dishonest leader of an even set broke promises in four ways.

## Method

The brief, the manual and the changelog promise this:

- Saved writes survive, once each and in one order. Receipts verify, and refusals stand.
- Reads are exact and fresh, sessions never go back, and feeds are whole.
- Nodes change only by votes, and only voters sign.
- A minority's clocks, or a short jump of all, do not move ledger time.
- Writes commit within 2 s, and nodes come back after power cuts and full disks.
- In an even set, one member cannot fork the ledger, move time over 10 minutes, or stall writes once it is shunned.

An earlier tester's driver recorded every call to unchanged node processes, and its checker judged the records unchanged.
Nodes got their own ext4 or btrfs volumes, which lose unsynced data. Those volumes can be filled. The store can be made large. One node can alter and replay its messages.
The platform counters lost no data. Every dishonest node was a stand-in, and all other programs were unchanged.

## What ran and held

Seven records hold 1,145,141 calls, with 661,648 checks that a saved write survived, 431 elections and 30 changes of voters. Six had two or more faults at once.
The load was far below the peak, and most runs shared six cores with other tests.

| voters | faults besides kills and pauses | calls | result |
|---|---|---|---|
| 6 | 12 clock jumps at nodes and clients, changes of most voters, splits | 117,738 | All held. |
| 4 | 36 power cuts, 70 stops on a full disk | 440,166 | All held. |
| 4 | about 5,800 false messages | 31,800 | One true refusal had a false position. |
| 4 | 91 power cuts, 15 stops on a full disk, 7 changes, 22 snapshots | 202,741 | One read took 2.9 s, as its only node retired. |
| 4 | stores of 1.2 GiB, lost disks, failed writes | 223,875 | One read took 2.05 s. |
| 6 | three regions, about 5,700 false messages, 8 changes, 5 clock jumps | 51,672 | Thirteen calls took 2.0 to 3.6 s on full cores. One voter stayed out. |
| 12 | 139 power cuts, 10 stops on a full disk, 10 clock jumps, 8 changes, shunning | 77,149 | Four calls took 2.03 to 2.3 s after power cuts at all nodes. |

## Finds

Each showed at least twice, and its control held. All clocks were right.

1. **`core6-liar-overfills-voters`.** The leader gives half the voters 164 MiB of valid entries, and certifies none. Nothing commits again, although it is shunned and dead.
   The remaining voter is congested before it reaches the new leader's root entry. Neither restarts nor wiping that voter helped. Followers put no bound on uncertified entries that include root entries.
2. **`core6-liar-long-tail-halts`.** The same missing bound halts 4 or 8 voters with 70 MiB and one rival root entry. The others cannot hold that much aside, and no snapshot is ahead of them.
   With four voters, wiping one and vouching for its counter ended the halt.
3. **`core6-liar-ratchets-time`.** After one honest voter has restarted, the leader keeps it from signing, so it goes on trusting each commit's date. It then serves as the others' second holder.
   Eight steps moved time 71 minutes with 4 and with 12 voters, and a live offer was refused as lapsed.
4. **`core6-liar-splits-terms`.** The ceiling on terms differs between nodes. The leader raises it at half the voters with one entry, and puts them in a term that the rest ignore.
   With all 11 honest voters up and the liar gone, a write waited 528 s. The voter that stayed out in the sixth record appears to have met this ceiling too, after a start with an empty disk in 1970.

## Earlier leads

- B8, a late copy behind a later write, did not show.
- B11, a lapse that is undone, did not show for offers under clock jumps. It had no directed test.
- B13 is worse than admitted: see the third find.
- B14 and C2 did not show with jumps that lasted up to 15 s. Starts with most clocks wrong were not tried.
- C5 is worse than admitted: see the second find.
- C14 was tried only with uncertified entries. An honest voter took about 790 MiB, and then slowed down.

The other leads of parts B and C were not tried.

## Leads with no time

- The refusal with the false position named 6,316, when the ledger was past 12,600. An entry node seems to pass on the leader's position unchecked.
- By the code, the third and fourth finds together give a halt of any length.
- By the code, `slow-voter-backdates-odd-set` also applies to an even set whose bare majority has two slow clocks.
- The late calls were not traced, or repeated on idle cores.
- No run had false snapshots, a snapshot of the large store, or power cuts at clients.
