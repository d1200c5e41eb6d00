# After an outage a client stays with a near node whose line is narrow (open)

**Found by** an independent test of the core, by a model.

**How it shows.** A majority is paused for 7 s. As it resumes, the client's near node has only 2 Mbit/s out. Writes then wait 2.4 to 2.8 s, in 4 runs of 4, though the way past that node takes 0.2 s. Either fault alone costs under a second.

**Cause.** By reading, `warmsUp` in client/fitness.go. After an outage the client does not question its entry node for 1.3 s, or three times that while the node answers anything. No fix has been tried.

**Test.** The script `slow-near-node-after-outage` is expected to fail.
