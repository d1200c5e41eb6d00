# A link stays on strands that a firewall has forgotten (partly fixed)

**Of the five fixes below, only the fourth is in the code.** `TestABraidThatDeliversNothingKeepsNoLinkUp` failed without it. The others gave mixed results.
In their place, a link that is silent or stuck on dead strands is replaced [within its share of the bound](timers-pass-the-bound.md). That leaves little time for a second fault.

**Found by** runs 12, 17 and 20 of [the third record](../../checks/record-with-datagrams.md), and traced by a model. The record's driver played those faults in a fixed order, with 12 voters in three regions at about 4,000 writes/s.

**How it showed.** A firewall that restarts ends all TCP connections without a word, and lets datagrams through. Yet some far links fell silent, and took 0.9 to 1.3 s to be replaced. Those were on their strands just then.

| cause | fix |
|---|---|
| Two ends that had both left their datagrams answered each other's probes only on the strands. So neither learned that datagrams passed again. | A probe is also answered in a datagram. |
| An end that shunned datagrams never asked whether its strands carried anything. | It stops shunning when they stand still. |
| A translator's new port loses a run of datagrams, which sends ballast. The proxy acknowledged that, so the link moved to dead strands. | The other end has to report the ballast. |
| If the first connection died before it had said that the lanes move, datagrams kept up a link that delivered nothing. This was found by reading. | They count as signs of life only after that word. |
| A link that outlived the firewall kept its dead connections, and had nothing to fall back on. This was found by reading too. | It is replaced after 10 s, while it still works. |

The first three were measured only together. With one link in simulated time, a frame waited until the test ended, 2 to 4 s later, and with them at most 0.6 s.

## On real processes

Each figure is the worst wait in one play of the faults, in seconds from the firewall's restart. The load average was 12 to 17 before, and 10 to 79 after.

| before the firewall | writes, before | after | reads, before | after |
|---|---|---|---|---|
| All far links were narrow (run 17). | 1.9 | 1.4; 1.2 | 1.7 | 1.4; 1.4 |
| The leader and another voter were paused (run 12). | 2.3 | 1.0; 1.2 | 2.2 | 2.2; 2.2 |
| The leader's links gained 185 ms each way (run 20). | 1.3; 1.9 | 2.1; 1.4; **3.5** | 2.4; 1.8 | 2.3; 2.1; **4.3** |
| No datagram passed for a second. | 1.5 | 2.2 | 1.9 | 2.2 |
| All far connections were reset. | 1.5 | 2.0 | 1.5 | 2.0 |
| A quarter of the datagrams were lost. | 1.2 | 2.0 | 1.7 | 1.5 |

In the fourth row the faults met links that had just been replaced after an earlier play. The last two rows were not traced.

## What the fixes leave open

- **A leader with fairly slow links.** Its followers oust it only from 200 ms on. It began to pass the lead after 2.3 s, and that took 1.1 s more, just as its clients had their connections back.
  When its links died with the firewall, it resigned sooner. So the fix can make this case slower.
  One fix was tried: a link waits longer for reports once its round trip has grown. Writes then waited 3.0, 3.0 and 3.6 s, and it was not kept.
- **A link that is being dialled** needs its first connection. A node that comes back from a pause just as the firewall restarts is without its links for 0.8 s more, and the late reads were at that node.
