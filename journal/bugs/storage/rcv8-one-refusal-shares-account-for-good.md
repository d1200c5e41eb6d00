# One refused request makes two private servers one account for good

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** docs/bucket.md: a node takes the servers for two if it has never found the other node's object, unless its credentials may not ask.

**Case.** Two nodes have separate servers with the same host name and short key, and count as two. One server answers one request for the other node's object with 403, as it might while a policy is changed.
The node still reports `bucket-shared` 25 s later, and after a restart. By the manual, such a node drops no more packs.

**Cause, by the code.** `ServerMayHave` returns true both for a found object and for 403. Since 4456177d, `locateNamesakes` saves that answer, and never asks again.

**Runs.** It showed in 2 of 2. `--control` answers 503, and holds. A run takes about 90 s, and needs `weed`. All traffic stays on loopback.

**Fix.** Under [the rule of keepers](../../decisions/keepers.md) a node never asks for another's object, and buckets that seem shared stop nothing.

**Test.** In `TestPacksComeBackWhenTheKeepersShareShrinks` two nodes drop their packs though they really share a bucket. Under 0.5.0 only the first does.
