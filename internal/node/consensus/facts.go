package consensus

import (
	"slices"

	"tidewater.example/tidewater/internal/node/placement"
)

// The package placement decides who should lead. This file gathers the facts for it, and tenure.go acts on its decisions.

// facts describes the leader and the other voters just now.
func (c *Core) facts() *placement.Facts {
	c.trackFollowers()
	l, now := c.leading, c.clock.now
	roster := l.roster
	f := &placement.Facts{
		Timing: c.timing.ofPlacement(), Now: now, BeganAt: l.beganAt, Name: c.name,
		Quorum: func(passes func(string) bool) bool { return quorum(roster, passes) },

		Established: c.established(), Inherited: c.election.inheritedTerm == c.term, InTransition: roster.Next != nil,
		Leaving:        c.transitionCertified() && !roster.Next.Has(c.name),
		AwaitsElection: c.log.AwaitsElection() && c.committedRoster.ProvesElections(),
		Stopping:       c.election.stopping, Asked: l.asked, Record: c.record,

		CommitWait: c.commitWait(), Commit: c.commit, CommittedAt: c.committedAt, Uncommitted: c.tail.bytes(),

		Whole: c.log.Whole(), BatchWait: c.batchWait(), LoadOverdue: c.loadWait() > 0, SyncTrails: c.disk.trails(now),
		CongestedFor: now - l.relievedAt, ShortOfTime: c.shortOfTime(),

		Reach: c.reach, Span: c.span, FarMajority: c.reach >= leastFarTrip, Full: c.room() == 0, Queued: c.commitWait() > c.reach+longestQueue,
	}
	if l.passing != nil {
		f.Passing = l.passing.Cause
	}
	if len(c.tail.checkpoints) > 0 {
		f.Awaited = c.tail.checkpoints[0].Size
	}
	for _, p := range l.followers {
		if p.voter {
			f.Voters = append(f.Voters, c.factsOf(p))
		}
	}
	return f
}

func (c *Core) factsOf(p *progress) *placement.Voter {
	roster := c.leading.roster
	return &placement.Voter{
		Name: p.name,

		Up: c.up(p), Answers: c.answers(p), Elector: c.awaitsElector(p), MaySign: c.maySign(p), Confirmed: p.confirmed,
		Refuses: p.refusal != NotRefused, Disputes: c.firmRefusal(p) != NotRefused,
		Electable: roster.Next == nil || roster.Next.Has(p.name) && couldLead(p.unreached, &roster.Current, roster.Next),

		Whole: p.whole, Reluctant: p.reluctant, SlowDisk: p.traits.has(SlowDisk), Idle: p.traits.has(Idle), Failed: p.traits.has(Failed),
		Narrow: p.traits.has(Narrow), Wider: p.traits.has(Wider),

		Match: p.match, Stored: p.stored, MatchedAt: p.matchedAt, StoredAt: p.storedAt, LaggedAt: p.laggedAt, KeepsPace: c.keepsPace(p),
		Unreadable: p.failedLoads > 0, EntriesLate: c.entriesLate(p), Delivered: p.delivered,
		Receiving: c.clock.now < p.link.receivingUntil,

		Reach: p.reach, Span: p.span, RoundTrip: p.link.roundTrip,
		LongerBack: p.link.longerBack(), Far: c.peers.far(p.name), Shaky: c.peers.shaky(p.name),
		Crowded: p.width.Crowded,
	}
}

// firmRefusal leaves out a follower that lags. And one with a slow clock refuses a date only until it has asked the others for theirs.
func (c *Core) firmRefusal(p *progress) Refusal {
	if p == nil || p.match < c.commit || p.refusal == RefusedForNow && c.clock.since(p.acceptedAt) < c.timing.ElectionTimeout+2*c.reach {
		return NotRefused
	}
	return p.refusal
}

// entriesLate tells whether entries reach a follower late because they wait in its link.
func (c *Core) entriesLate(p *progress) bool {
	t := &c.tail
	late := p.match < c.commit && c.clock.since(p.reachedAt) > p.link.roundTrip+3*c.timing.Heartbeat
	if had := t.through(p.match); had < len(t.checkpoints) {
		late = late || c.clock.since(max(t.checkpoints[had].at, c.leading.beganAt)) > p.link.roundTrip+2*c.timing.Heartbeat
	}
	// Otherwise its window is what holds them back, as it would under any leader.
	f := p.oldestOwed()
	return late && (p.laneFull() || f != nil && c.clock.since(f.sentAt) > p.link.roundTrip+c.timing.Heartbeat)
}

// sight describes a follower's leader, whose answers are late.
func (c *Core) sight() *placement.Sight {
	f, roster := c.following, c.log.Roster()
	t := &f.trial
	s := &placement.Sight{
		Timing: c.timing.ofPlacement(), Now: c.clock.now,
		NextAnswer: c.timing.doubtAfter() + c.lateTrip(), AnswersLate: c.leaderAnswersLate(),
		Overdue: f.watch.overdue, QuorumLate: c.findsLeaderLate() && quorum(roster, c.complains),

		Tried: t.beganAt > 0, Carried: t.carried, TrialAge: c.clock.reading.Elapsed - t.beganAt, Decided: t.decisive && c.clock.now < t.passedUntil,
	}
	var late []string
	for name := range voters(roster) {
		if c.saysLate(name) && !c.peers.answersLate(name) {
			late = append(late, name)
		}
	}
	// Links that have just been slow may fail the trial, which has only one chance. The next voter then makes one too, unless
	// others' have been slow as well: all paths may then just be widening.
	if len(late) > 2 && c.peers.latelySlow(late[0]) && !slices.ContainsFunc(late[1:], c.peers.latelySlow) {
		late = late[1:]
	}
	s.FirstLate = len(late) > 0 && late[0] == c.name
	return s
}
