# A soak of twelve voters on separate machines

## The question

On one machine, twelve voters at the peak leave no processor free, and a power cut is only a model of one. So no run there can show that the promises hold for half an hour at 25,000 writes/s
between regions, while real disks lose what was not synced, the network splits, and nodes change. The smallest cluster that answers this has the twelve voters, two nodes to vote in, and one client.

## The run, at 5186044a

Each machine had 8 virtual cores, and its host took 1 to 11% of its time. The regions A, B and C were 80 (A–B), 160 (A–C) and 180 ms (B–C) apart, and the client was in C.
Their packets could have 60,000 bytes.

```sh
tidewater-faults watch net evidence --rate 25000 --batch 200 --duration 30m --change 300s,+n13,-n1 --change 1000s,+n14,-n2
```

A fault came about every 27 s, one at a time, and lasted 5 to 10 s: a power cut at one node, at region A or B, or at all nodes; a partition of A or B; or a leader that was killed or stopped.
There was none for two minutes after the twentieth, nor in the last two. No node logged an error.

## The verdict

The record has 47.3 million saved writes, repeats included, and 2.4 million refusals. All twelve nodes held the same 45.4 million entries, after 52 terms and both changes of nodes.
**Every promise held but the bound of 2 s, which broke eight times.** Over the whole run, outages included, the p50 was 189 ms and the p99 7.4 s.

| minute | fault | worst wait with a majority up, s | what is known |
|---|---|---|---|
| 11 | A came back from a partition. | 2.6 | There was no election then. |
| 13 | A lost power. | 2.2 | One election followed, and 323 writes were late. |
| 14 | None; B had been back for 11 s. | 3.4, or 5.0 in all | For 1.3 s the client's machine reached no node's port, and no node logged anything. So we suspect that machine's network. |
| 21 | None. | 7.9 | No node logged anything, and the ports answered. The driver stalled for 187 ms. |
| 25, 26 | All nodes lost power for 11 s. | 6.5, 8.3 | The first write was saved after 1.2 and 1.1 s, with 304,000 waiting. New writes waited 3.9 and 7.7 s. |
| 27 | A was cut off. | 6.9, or 8.1 in all | B had a leader within 0.5 s of noticing. The client's machine briefly failed to reach three nodes that were up. |
| 27 | None; A had been back for 13 s. | 3.1 | 2,108 writes were late. |

No cause was proved. We first put the 5.0 s down to B's power cut, by a list that merged neighbouring slow seconds. The exact times showed that to be wrong.
All clients shared one machine, whose packets went through a tunnel. A next run should spread them, and send a bare echo beside them, to tell that path's stalls from the ledger's.
