# Twelve voters on separate machines

## The question

On one machine twelve voters run out of processors together, so a run there shows only what a write costs in all. It cannot show what limits a leader that has
8 cores to itself, nor the wait between regions without the nodes' crowding in it. So: at what rate does the new write path stop when each voter has a machine,
what is the leader doing then, and how far is each region's p99 above its round trip? The smallest cluster that answers this is twelve voters and a load generator for each region.
