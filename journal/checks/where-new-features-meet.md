# Where the new features of 0.6.0 meet

A model that did not write the code followed the manual on real nodes of build 8be3195d. It aimed at the places where clocks, guards, keepers, recoveries and the upgrade meet.
It found two kinds of wrong verdict on a deadline, and one wrong order. No saved write was lost, and the product never halted. Later fixes are not covered.

## The method

Clients of the SDK ran through every step, and recorded each call. They wrote new records, raced for them, read them as another member, and gave up most of their writes on a few busy records.
Meanwhile one node after another was killed, stopped or paused, usually the leader. Wrong clocks came from the fault suite's node, and buckets from SeaweedFS.

A checker then read the nodes' ledgers. Each saved write had to be at its position once, unless an order had made it void. Refused writes had to be absent, each client's writes in order,
and reads fresh. An export had to pass its audit. Nine runs had 418,264 calls and 159 such faults, and passed all of that. The checker was not tried on planted faults, and the runs have no seed.
They shared three cores, so waits were not judged.

## What held

| four voters, and what happened | result |
|---|---|
| An upgrade from 0.5.0, a recovery that made the vote for version 6 void, a second vote and a second recovery | The running clients went on after each. |
| Voters 40 days fast, a successor under dual control, and two recoveries, of which the first had fast new voters | Approvals of a payment and an offer, `keep` and `close` waited. With right clocks the approvals were saved. A void receipt with a fast date was called void. |
| A keeper was replaced by a node that drops packs, and then the bucket and the last keeper's disk were lost | The guard objected, the retiree was never called safe, and the packs that had been copied back kept the history whole. |
| An upgrade with dropped packs, two recoveries that pooled no keeper, and the replacement of a keeper; then a keeper and the bucket were stopped | The joiner had all 582,459 entries, and receipts of each period verified. |
| Commands of 0.5.0 after the vote, an honour that was filed before it, and joiners 30 days fast and slow | Each got its first receipt or "not now" with the cause. Offers had right deadlines. |

## What broke

1. **Slow voters shorten a deadline, though every signer's clock is right.** The voters came back from an outage 15 days slow, and an honour was saved with their date. Once their clocks were set, `keep` was saved
   5 s after the honour, and the issuer's `reimburse` was refused. An offer for 361 hours had one hour left. It also showed with two slow voters of four, and with one of three beside a bare majority.
   `Doubt.CheckStart` stops a date that is ahead of the signer's clock, but not one that is behind it.
2. **A leap lengthens a deadline, though every clock is right again.** Ledger time had leapt by 20 hours under version 5. After the vote for version 6, an offer for 5 s got a deadline 20 hours off.
   It was taken 41 s later, after the members had voted time back. The same check lets ledger time bear a date out against the signer's clock.
3. **The vote that undoes a leap lets a stray copy overwrite a later write.** A link held the copy of a write that had timed out. The client forgot it once the fast ledger time had passed its expiry,
   and so its next write on that record was no guard. After the vote the copy arrived, and was saved behind that write. Without the vote it was not saved.

A recovery during a leap makes the leap final, as the manual says. `propose time` then still passes, and changes nothing.
The page on governance said that new ledgers begin with version 5, but they begin with version 6.

## Runs that showed nothing

Two runs of the leap did not leap, since the nodes of 0.5.0 did not take the wrong clock. They count above only as upgrades under faults. One recovery with the fault suite's small packs never came up,
since an installation writes packs of the usual size, so it was repeated with real packs. Three runs ended early on mistakes in the scripts, and one lost its last check of receipts to such a mistake, which was then made by hand.

## Not tried

Twelve voters, the peak rate, power cuts, cut links, a hold of a full hour, gateways, feeds and HSMs.
