# A soak of twelve voters on separate machines

## The question

On one machine, twelve voters at the peak leave no processor free, and a power cut is only a model of one. So no run there can show that the promises hold for half an hour at 25,000 writes/s
between regions, while real disks lose what was not synced, the network splits, and nodes change. The smallest cluster that answers this has the twelve voters, two nodes to vote in, and one client.
