package placement

import "time"

// Timing is the part of consensus.Timing that the rules go by.
type Timing struct {
	Heartbeat, ElectionTimeout, SlowSync, Ping, Tenure time.Duration
}

// FailAfter is how long a leader may keep writes waiting. It leaves as long again for the change of leader.
func (t Timing) FailAfter() time.Duration { return 2 * t.ElectionTimeout }

// SuddenDelay is how much longer than usual a message must take to show that its link has turned slow.
func (t Timing) SuddenDelay() time.Duration { return t.ElectionTimeout * 2 / 5 }

// LinksAbstention is for how long a node behind bad links leaves the election to others.
func (t Timing) LinksAbstention() time.Duration { return 4 * t.ElectionTimeout }

// SlowMemory is for how long slow storage is held against a node.
func (t Timing) SlowMemory() time.Duration { return 40 * t.SlowSync }

// ratePeriod is the least time over which a rate is measured.
func (t Timing) ratePeriod() time.Duration { return 4 * t.Heartbeat }

// Facts is what a leader knows at one moment.
type Facts struct {
	Timing
	Now, BeganAt time.Duration // by the leader's clock; the second is when it won its term
	Name         string
	Voters       []*Voter // all but the leader, in the directory's order
	// Quorum tells whether the nodes that pass are a majority of each set in force.
	Quorum func(passes func(name string) bool) bool

	// Its term.
	Established    bool  // it has committed an entry of its own
	Inherited      bool  // the last leader passed it the lead
	Passing        Cause // of the attempt to pass the lead that is under way, if any
	InTransition   bool
	Leaving        bool // both sets have certified a transition to a set without it
	AwaitsElection bool // a committed vote for proved elections takes effect at the next election

	// Its operator's wishes, and its past.
	Stopping, Asked bool
	Record          Record

	// Its commits.
	CommitWait  time.Duration // for how long its oldest uncommitted root entry has been out
	Awaited     uint64        // the size of the log at that entry; 0 if there is none
	Commit      uint64
	CommittedAt time.Duration
	Uncommitted uint64 // bytes

	// Its machine.
	Whole        bool          // it holds the whole history
	BatchWait    time.Duration // for how long the oldest batch of writes has waited for its rows
	LoadOverdue  bool          // a read of old entries for a follower hangs
	SyncTrails   time.Duration // for how long the others have committed what it has not synced
	CongestedFor time.Duration // for how long its state store has not kept up
	ShortOfTime  bool          // it has lately had to wait for a processor

	// Its links.
	Reach, Span time.Duration // the round trips to a majority, and to the farthest voter; 0 if unknown
	FarMajority bool
	Full        bool // the links to a majority take no more entries
	Queued      bool // commit is later than a longer route would explain
}

// Voter is what a leader knows of another voter.
type Voter struct {
	Name string

	// Whether it can help.
	Up        bool // it is connected, and has been heard from lately
	Answers   bool // it is connected, and has lately been heard while it was confirmed, or has not yet had the time
	Elector   bool // it has elected this leader before it was confirmed, and is still catching up
	MaySign   bool // it answers, and is confirmed or has yet to say
	Confirmed bool
	Refuses   bool // the leader's latest entry
	Disputes  bool // and it neither lags nor has still to ask the others for their clocks
	Electable bool // it stays a voter, and reaches majorities of both sets in a transition

	// What it says of itself.
	Whole     bool // it holds the whole history
	Reluctant bool // it would rather not lead
	SlowDisk  bool // its storage lags just now
	Idle      bool // it spends most of its time waiting for entries
	Failed    bool // its storage has lately cost it the lead
	Narrow    bool // its line has lately cost it the lead
	Wider     bool // its links have just passed a trial

	// Its log.
	Match, Stored       uint64
	MatchedAt, StoredAt time.Duration // when each last rose
	LaggedAt            time.Duration // when it last lacked committed entries
	KeepsPace           bool
	Unreadable          bool // the leader cannot read the entries that it needs next
	EntriesLate         bool // they wait in its link, and not for its window
	Receiving           bool // a large message is on its way to it, and bytes of that keep arriving
	Delivered           int  // the bytes that it has acknowledged in this term

	// Its links.
	Reach, Span time.Duration // as for the leader
	RoundTrip   time.Duration // from the leader
	LongerBack  time.Duration // how much longer than usual its last message was under way
	Far         bool
	Shaky       bool // its link has closed of late
	Crowded     bool // its path has lately been full
}

// test is a question about a voter.
type test = func(*Voter) bool

// quorum tells whether the voters that pass are a quorum, with the leader or without it.
func (f *Facts) quorum(leader bool, passes test) bool {
	return f.Quorum(func(name string) bool {
		if v := f.voter(name); v != nil {
			return passes(v)
		}
		return leader && name == f.Name
	})
}

const withLeader, withoutLeader = true, false

// voter returns nil if no other voter has that name.
func (f *Facts) voter(name string) *Voter {
	for _, v := range f.Voters {
		if v.Name == name {
			return v
		}
	}
	return nil
}

func (f *Facts) since(at time.Duration) time.Duration { return f.Now - at }

// crowded tells whether the path to some voter has lately overflowed.
func (f *Facts) crowded() bool {
	return len(those(f.Voters, func(v *Voter) bool { return v.Crowded })) > 0
}

func those(voters []*Voter, passes test) (passed []*Voter) {
	for _, v := range voters {
		if passes(v) {
			passed = append(passed, v)
		}
	}
	return passed
}

// able tells whether a voter could help to commit under another leader.
func (v *Voter) able() bool { return v.Up && v.Confirmed && !v.Refuses && !v.SlowDisk }

// unhindered tells whether a voter's lateness can be put down to the leader. One that is reluctant may be so
// because its machine is crowded, unless it says that it is idle.
func (v *Voter) unhindered() bool { return !v.SlowDisk && (!v.Reluctant || v.Idle) }

// Patience lengthens the wait for a node behind a path that overflows. That passes once every link on it has
// slowed down, and a new leader or relay would only add to it.
func Patience(usual time.Duration, crowded bool) time.Duration {
	if crowded {
		return 4 * usual
	}
	return usual
}
