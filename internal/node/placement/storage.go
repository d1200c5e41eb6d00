package placement

// These rules pass the lead because of a disk: the leader's own, or those of the voters that its commits need.

func isAble(_ *Facts, v *Voter) bool { return v.able() }

// failsEverywhere tells whether two voters that are well again have lately lost the lead to their storage. The work is
// then too slow anywhere, and passing the lead on would only begin it anew.
func (f *Facts) failsEverywhere() bool {
	return len(those(f.Voters, func(v *Voter) bool { return v.able() && v.Failed })) >= 2
}

// failedStorage ends the lead of a node whose storage fails the writes, if the others could commit without it.
func failedStorage(f *Facts, m *Memory) Decision {
	why := f.storageFailure()
	if why == "" || !f.mayPass(m, ToRecover) || f.failsEverywhere() || !f.quorum(withoutLeader, (*Voter).able) {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToRecover, Why: why, Blame: ItsStorage, suits: isAble})
}

// storageFailure says how the leader's own storage fails the writes, or "".
func (f *Facts) storageFailure() string {
	switch limit := f.FailAfter(); {
	// Where all are short of time, a batch may take long while others commit.
	case f.BatchWait > limit && (f.since(f.CommittedAt) > limit || f.quorum(withoutLeader, func(v *Voter) bool { return v.Idle })):
		return "writes wait for its reads"
	case f.SyncTrails > limit:
		return "its syncs are overdue"
	case f.CongestedFor > limit:
		return "its state store does not keep up"
	}
	return ""
}

// hungArchive needs just an heir, since a leader that only cannot read old entries still votes and signs.
func hungArchive(f *Facts, m *Memory) Decision {
	if !f.LoadOverdue || !f.mayPass(m, ToEscape) || f.failsEverywhere() || !f.hasHeir(isAble) {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToEscape, Why: "a follower waits for its reads", Blame: ItsStorage, suits: isAble})
}

func lacksHistory(f *Facts, m *Memory) Decision {
	if f.Whole || len(f.betterHeirs(m)) == 0 {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToImprove, Why: "it lacks a part of the history", suits: anyone})
}

// stuckOnSlowDisks is for a commit that waits for voters with slow disks, while the others
// would be a quorum without the leader if the silent ones are up. Only an heir can find that out.
func stuckOnSlowDisks(f *Facts, m *Memory) Decision {
	patience := f.ElectionTimeout + f.Reach
	// One that catches up has much to store, and a new term would only set it back.
	slow := func(v *Voter) bool {
		return v.Up && v.SlowDisk && v.Stored < f.Awaited && (f.since(v.LaggedAt) >= patience || f.since(v.StoredAt) > 2*patience)
	}
	if f.CommitWait < patience || !f.mayPass(m, ToUnstick) || len(those(f.Voters, slow)) == 0 ||
		f.quorum(withLeader, func(v *Voter) bool { return v.Up && !slow(v) }) ||
		!f.quorum(withoutLeader, func(v *Voter) bool { return !slow(v) }) {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToUnstick, Why: "its majority needs slow disks, and another node may hear voters that it does not", suits: anyone})
}

// stuckOnHole is for a commit that waits for a voter that the leader cannot feed, while an heir could. That is quicker than a snapshot.
//
// A whole leader stays, and sends the voter for a snapshot. What it cannot read is in its bucket or lost for good, and the same may
// hold for any whole heir. Those would pass the lead round for ever, and no term would last until the voter is sent.
func stuckOnHole(f *Facts, m *Memory) Decision {
	couldFeed := func(_ *Facts, v *Voter) bool { return v.Whole && !v.Unreadable }
	if f.Whole || f.Awaited == 0 || !f.mayPass(m, ToUnstick) || len(those(f.Voters, func(v *Voter) bool { return v.Unreadable })) == 0 ||
		!f.hasHeir(couldFeed) || f.quorum(withLeader, func(v *Voter) bool { return v.MaySign && !v.Unreadable }) {
		return Decision{}
	}
	return f.pass(Pass{Cause: ToUnstick, Why: "its majority needs a voter that lacks entries which this node lacks too", suits: couldFeed})
}
