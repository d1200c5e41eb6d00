# Ledger time leaps only with the members' clocks

## The problem

If most voters started with clocks 20 hours ahead, ledger time followed them for good, and credits expired early (`most-clocks-wrong`). The voters cannot tell
that from a power cut of 20 hours. The only other clocks in reach are those of the members' systems.

## Options

| option | why not, or why |
|---|---|
| Entry nodes pass their members' clocks to the leader, which takes the earlier of two medians. | It needs a new field between nodes, which 0.3.0 cannot parse. Worse, one dishonest node could invent two members' clocks, and followers would still tell their clients a time 20 hours ahead. |
| The leader goes by the clients that are connected to it. | A member that reaches only its own node would never count. |
| Each voter holds its own clock to the members that it hears, and the rest stays as it is. | Chosen. No message between nodes changes, a node speaks only for its own clock, and the check of dates, the expiries and the warnings all follow. |

## What we got wrong on the way

- **One member's word.** The plan took the median of whoever is connected. After a real outage the first member to connect would then set ledger time, and could draw on a credit that had
  expired meanwhile. So a lone member counts only at its own node, and of two in the middle the later counts.
- **Slack that creeps.** A cap of "the last entry plus 5 minutes" lets each entry move 5 minutes on. The cap is now the members' time, or the time that the ledger has kept by the monotonic clock, with no slack added.
- **The first root entry.** Nodes elect a leader before any client may have connected, and that entry made the leap. Now a root entry makes no leap in a node's first hour.
  Nothing is judged by its date, and the next write moves time on.
- **The first write.** We thought that this made a wait needless, since an election takes longer than a client's redial. On real nodes it did not: in one run of three, the first member's write
  came 0.4 s after the start, before the second member had connected. So a write that would leap also waits out the leader's first second. That takes up to 1 s from the 2 s, after an outage of over 5 minutes.
- **A write that is too late.** A reviewer found that "nothing is judged by a root entry's date" was false. A refusal for a lapsed deadline is final only once the ledger's own time has passed it, and such a write asks for a root entry to
  get there. That root entry now makes the leap.

## Limits

With fewer than two members connected, a write still makes the leap. Clients of 0.3.0 tell no clock. Two members with slow clocks can hold a leap back, for as long as no third is connected.

Every second seed of the simulator has members that tell the time.
