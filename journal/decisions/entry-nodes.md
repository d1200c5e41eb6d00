# Entry nodes

## The problem

Only the leader took writes. A member that could not reach it could not write. After a failover every client had to find the new one over
cold connections: with the whole peak 160 ms away, one crash gave waits of 3.1 s. A distant client needed previews to get its receipt in one round
trip, and five rounds of tuning had left six detectors of "an outage is ending".

## What was built

`intake.Desk` and `intake.Judge`, both pure, with the rules of docs/forwarding.md. The leader's own clients go through the same desk, with a
function call in place of the link. One path means that every test on one machine exercises the rules for verdicts.

A verdict is a start position and a list of exceptions. A batch that is saved whole costs about 20 bytes, where a reply with its proof cost 700.
The entry node reads each header from its own ledger, so nothing that the leader built outlives the ordered stage.

## Credit: windows, not grants

We first meant the leader to grant credit to each link and member, and a node to its clients.

| option | |
|---|---|
| Grants from the leader | A new leader's first grant arrives a round trip after it is needed, so there must be an implicit first window in any case. That window must be large enough for a failover's backlog, and then it is the mechanism. |
| A fixed window of the round trip's worth | Sized for a drain, it lets 12 members on 3 links queue about 130,000 writes at the leader, over half a second in front of every new write. |
| **A fixed window, closed while a verdict is 50 ms late** | Chosen. Lateness is the leader's queue for that member, measured with no new message. |

Grants were not built, so this is reasoning and not a measurement. The windows do not share one budget: the leader's own line, one for each member
whichever node its writes came through, is what keeps a member from winning more by using more nodes.

## How much may be uncommitted

A flood lengthened the others' waits because the leader could apply faster than followers could check, and up to 16 MiB queued behind it.

- A fixed share for each member breaks the promise on slow disks: 1,536 writes for each 200 ms commit is 7,700 a second.
- A share that follows the least recent commit time feeds on itself. Under a flood that time is the queue's, so the share grows, and the queue with it.
- Chosen: a fixed share, plus a pool that holds the measured round trip at 400,000 a second and the age of the oldest uncommitted batch at 40,000.
  The second term is below what any working network drains, so a queue shrinks under it, and above the peak, so a slow disk refuses nobody.

## A test that had to change

`TestALaterTermsCommitLetsNoVerdictOut` cancelled a write so that it would never be saved, and expected no denial that rested on it. The deposed
leader now forwards that write to its successor, so the denial became true. The test now closes the client, which drops the write. With that alone
it no longer caught its planted bug: the denial made no entry, and so waited for a round that never came. One more write gives it a root entry to name.
