# A plan left out a newest pack that it could not read, and said that it held everything

**Found by** an independent test with failing buckets, by a model, in 0.4.0.

**How it showed.** A bucket answered 503 for 22 s, or a download lacked its last 1,000 bytes. The plan made 262,208 saved entries void, and named neither pack nor error.

**Cause.** The search for the last checkpoint dropped its error, and went on to the next older pack.

**Fix.** The packs end where the newest one's name says. If that end cannot be read, the source is in doubt, and the replay still takes all that it can read. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

A bucket also lacks whatever follows its last full pack, which nothing in it can show. A plan from no node's disk now says so, and it names a snapshot that lies past the base.

**Test.** The seeded mixes have packs that are cut short or behind a dead link. That test fails on the old code.

**Cost.** After a bucket's passing failure the planner must plan again.
