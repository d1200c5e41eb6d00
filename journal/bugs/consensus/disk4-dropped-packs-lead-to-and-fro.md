# Voters that had dropped packs passed the lead to and fro, and no write was saved

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** Of four voters n4 was down while the others dropped a pack to their buckets. Then the leader died and n4 came back, so commit needed n4. The other two passed the lead
to each other 17 times a second, and no write was saved in 120 s. An accepted loss did the same with no bucket.

**Cause.** A leader that cannot feed a needed voter passed the lead to any *whole* voter. But a whole node may have the range only in its bucket, which a leader never reads, or lack it
by an accepted loss. So each heir failed too and passed the lead on within 60 ms. A follower is sent for a snapshot after three failed loads, which take 500 ms, so it never was.

**Fix.** Both parts rest on the leader's knowledge that it is whole itself.

- A whole leader keeps the lead (`stuckOnHole`). Only a leader with a true hole passes it, and only to a whole voter, so the lead moves once at most.
- A whole leader sends the follower for a snapshot at the first failed load, since no repair will come. So even a term of one heartbeat gets the word out.
  The follower goes on fetching across changes of leader, as it did before.

**Rejected.** To have each voter report what it can feed from its disk. That would keep the pass to a voter with no bucket, but a node of 0.4.0 would not report it, and would pass the lead back.

**Looked at too.** `lacksHistory` passes only from a node with a hole to a whole one. `hungArchive` and `failedStorage` stop once two voters have failed. A whole voter may also be
chosen to supply a joiner that it cannot feed; the seeds below cover that, and the joiner gets its snapshot.

**Tests.** The simulator now has nodes that drop packs, and losses that the members accept (`gaps.go`), and it takes a peer's state at a standstill as a node does. `TestWithGaps` plays random seeds with them.
On the old code seed 124 of the default 150 ends in this bug, after 374 terms. With the fix 1,500 seeds pass. These faults have seeds of their own, so that the other seeds run as before.
`TestALaggardThatNoWholeVoterCanFeedGetsASnapshot` tells both cases as a story. On the old code it had 29 terms in 2 s, and no write.

The story first demanded a write within 2 s, and the fix does not meet that. The voter waits 600 ms before it trusts its disk, once at its start and once after the install, and 1 s for a snapshot point that cannot commit.
The manual excepts the wait for a snapshot from the bound, so the story allows that second on top. The first seeds also stuck for a reason of the simulator's own: it filled a hole only from its start, which was lost.

**Cost.** If the leader has dropped what a needed voter lacks, writes now wait for a snapshot even where another voter has the range on its disk. Two voters of 0.4.0 can still pass the lead between them.

**The wait** (`needed-voter-awaits-snapshot`). [A second reader](../../checks/storage-fixes-tested.md) found that the story's 2.28 s were nearly all timers, and held it to 2 s again.
The voter now takes commit to stand still after 400 ms, and not 1 s, and the story passes. A false alarm only has the sources pin their states.

**The limit** (`needed-voter-far-behind`). A voter must check what it signs, so it needs the state or the entries, and a large state takes its time. On real nodes with a pack's worth of records, a write was saved 2.1 s after the voter's start.

The script of this bug is in `testdata/fixed`. It needs `shared_for_tests`, since every voter must drop its packs.
