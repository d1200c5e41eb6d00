# A node joins a ledger of 400 GB

## The question

Can a node join a ledger of 400 GB while twelve voters take 25,000 writes a second, be killed halfway, resume and be voted in, with no write waiting over 2 s? What do memory, disk, a restart,
an old receipt and an audit cost at that size? No one machine of ours holds 400 GB, and the largest ledger so far had 8 GB. So the bucket must span machines. The smallest cluster that answers this has
enough small machines of 32 GiB for the bucket, a machine for each of twelve voters and the joiner, one that makes the ledger and later audits it, and one for the load. The voters are added only once the history is made.

## Making the ledger

400 GB in 45 minutes is 150 MB a second. The plan was to let the generator's ledger upload and drop as a node's does. But that writes each byte three times, reads it back as often, and merges on one goroutine at 100 MB a second at best.
So with `--upload` the entries pass through `apply` as before, and each segment goes from memory to the bucket as the same pack. The ledger then goes on from the end as a joiner's does, and records the packs after checking one page of each.
The audit and the joiner are the first to read them whole.

- **The large records rewrite few keys,** 4,096 times each. The digest and the store see only the net change of a run of writes, so neither handles 400 GB. That also makes this ledger cheaper to audit than one with as many bytes in live rows.
- **The generator writes the feeds' index** from what the rules have noted. Otherwise all twelve voters would have begun by reading the whole bucket.
- **One bucket serves all,** by the setting `shared_for_tests`. We weighed letting a joiner take such a bucket's packs on the word of one page. That would have left out the very thing that the run is to measure, so the joiner reads everything.

## The rehearsal

Three voters on one crowded machine each had a bucket of their own on one SeaweedFS. A fourth would not have fitted the disk. 10.1 million entries made 7.9 GB of packs, three times over, in 86 s, and their audit passed in 35 s.
One bucket was deleted and made again. Its node filled it from the other two in 163 s, and had 1.2 to 1.6 GB on its disk meanwhile, with packs of 208 MB.

| change | why | what it gained by itself |
|---|---|---|
| Merges hurry while a bucket is filled. | Only four segments may wait on the disk. Packs of the usual size then never make the backlog that hurries a merge. | 436 MB in packs of 15 MB: 30.9 s, then 11.8, in one run each. |
| A reader of a remote pack asks for twice as much each time that it reads on, up to 1 MiB. | A request costs about as much as a megabyte. | 8 MB take at most 13 requests, in place of 34. |
| An idle node reads its history back in pieces of 2 MiB, and checks all of each. | It made two requests for each 256 KiB, and counted entries at their full size, so it fetched compressed bytes twice. | 8 MB take at most 13 requests, in place of 40. |

A bucket over https worked with SeaweedFS and `SSL_CERT_FILE`: uploads, drops, a receipt and an audit. Without that variable `status` named the unknown authority, and nothing was dropped.
