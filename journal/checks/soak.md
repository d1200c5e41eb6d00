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

| waits past 2 s after the loss of a region | what the logs show |
|---|---|
| 2.6 s, when A was cut off | A new leader stood in B within 0.5 s of the first word that the old one was silent, so the election does not explain it. |
| 2.2 s, when A lost power | One election, as in the other such cuts, which cost 1.0 to 1.3 s. |
| 5.0 s, when B lost power | The leader in A stayed. Each commit then needed C, and no node logged a complaint. The cause was not found. |
