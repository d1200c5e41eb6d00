# A node joins a ledger of 400 GB

## The question

Can a node join a ledger of 400 GB while twelve voters take 25,000 writes a second, be killed halfway, resume and be voted in, with no write waiting over 2 s? What do memory, disk, a restart,
an old receipt and an audit cost at that size? No one machine of ours holds 400 GB, and the largest ledger so far had 8 GB. So the bucket must span machines. The smallest cluster that answers this has
enough small machines of 32 GiB for the bucket, a machine for each of twelve voters and the joiner, one that makes the ledger and later audits it, and one for the load. The voters are added only once the history is made.
