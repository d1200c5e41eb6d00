# A dishonest leader left more uncommitted changes than a needed voter would take

**Found by** an independent test of the core, by a model, with one changed node among real processes.

**How it showed.** The liar gave two voters of four 164 MiB of entries, and certified none. Its heir fed the third, which stopped short of the end. Nothing committed again, even after that voter was wiped.

**Cause.** There were two. Followers put [no bound on an uncommitted tail](core6-liar-long-tail-halts.md). And a follower with 256 MiB of changes waiting stopped its stream, although its store can take them only after a commit, and that needed the rest of the stream.

**Fix.** The tail is now bounded. That alone would not do, since small entries can change large rows. So a follower no longer slows the stream if most of its backlog is uncommitted, it has all that the leader has committed, and the leader's first root entry has yet to come.

**Test.** `TestAnOverfullFollowerLetsAnInheritedTailCome` failed on the old code. `TestWritesGoOnAfterALiarsLongTail` in `localnet/safety` plays the find on real nodes, and failed with both fixes removed.

**Cost.** Such a follower needs as much memory for the inherited changes as its leader does.
