package consensus

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// peers is what a node has measured of the other nodes: whether they answer, how far they are, and what their clocks say.
// It knows nothing of terms or of the log.
type peers struct {
	own    string // this node's name
	clock  *clock
	timing Timing
	links  map[string]*link
}

// link is what a node knows of its connection to a peer, whatever the term.
type link struct {
	up         bool
	shakyUntil time.Duration // after it has closed
	release    governance.Release
	greetedAt  time.Duration
	term       uint64 // of its last message

	// The round trip is the least of the latest samples: queues only ever add to the distance.
	samples     [8]time.Duration
	sampled     int
	roundTrip   time.Duration // 0 until measured
	answeredAt  time.Duration
	latestTrip  time.Duration
	slowUntil   time.Duration // an answer has lately taken longer than any sound route does
	recentTrip  time.Duration // the longest of the last few, fading
	usualOffset entry.Time    // clockOffset at the last prompt answer; a slow way back lowers it
	owesPong    bool
	owesSince   time.Duration // when the oldest unanswered ping left

	startingUntil  time.Duration // until then, its word that it is starting holds
	logTime        entry.Time    // by its last pong; 0 if that did not say
	soundUntil     time.Duration // until then, its word holds that its disk is sound
	settled        bool          // by its last pong
	campaigned     bool          // on this connection
	lateUntil      time.Duration // until then, its word holds that its leader's messages come late
	overdueUntil   time.Duration // and that its leader's commits are overdue
	receivingUntil time.Duration // and that a large message from its leader is arriving

	// What it has said since this node last stood.
	sharedLog   uint64 // how much of this node's log it held at its vote or pre-vote; 0 if it gave neither
	clockKnown  bool
	clockOffset entry.Time
	clockAt     time.Duration // when that was read

	median   entry.Time // of the voters' clocks, by its last ping; 0 if that did not say
	medianAt time.Duration

	membersOffset entry.Time    // of the members' clocks, by its last ping that had them
	membersUntil  time.Duration // the reading of Now.Elapsed at which that word ends
	membersTraits Traits        // of that ping
	membersNamed  []string      // in that ping
	ownerOffset   entry.Time    // of the clock of its owner, if that is one of them
}

// longerBack is how much longer than usual the peer's last message was under way.
func (l *link) longerBack() time.Duration {
	return max(0, time.Duration(l.usualOffset-l.clockOffset)*time.Millisecond)
}

func (p *peers) link(name string) *link {
	l := p.links[name]
	if l == nil {
		l = &link{}
		p.links[name] = l
	}
	return l
}

// inTouch tells whether messages get to a node and back, for all that this one knows.
func (p *peers) inTouch(name string) bool { return p.owesAtMost(name, p.timing.doubtAfter()) }

// prompt is inTouch, and its last answer was on time too. Answers over a delay that has grown keep coming, each for an older ping.
func (p *peers) prompt(name string) bool {
	return p.inTouch(name) && !p.answersAfter(name, p.likelyTrip(name)+p.timing.doubtAfter())
}

// answersOnTime is inTouch with no benefit of the doubt. The first pings after a leader's last word are
// only just due when it is given up.
func (p *peers) answersOnTime(name string) bool { return p.owesAtMost(name, p.timing.Stagger) }

func (p *peers) owesAtMost(name string, slack time.Duration) bool {
	if name == p.own {
		return true
	}
	l := p.link(name)
	return l.up && (!l.owesPong || p.clock.since(l.owesSince) < p.likelyTrip(name)+slack)
}

// answersLate tells whether the last ping to a node, or one that is still out, has taken far longer than usual.
func (p *peers) answersLate(name string) bool {
	return p.answersAfter(name, p.likelyTrip(name)+p.timing.suddenDelay())
}

func (p *peers) answersAfter(name string, limit time.Duration) bool {
	l := p.link(name)
	return name != p.own && (!l.up || l.latestTrip > limit || l.owesPong && p.clock.since(l.owesSince) >= limit)
}

// hasAnswered tells whether a link is up, and a ping has lately come back over it.
func (p *peers) hasAnswered(l *link) bool {
	return l.up && l.sampled > 0 && p.clock.since(l.answeredAt) < 3*p.timing.Ping
}

// heardDisk takes a node's word on whether it counts, or could by its own disk.
func (p *peers) heardDisk(name string, sound bool) {
	l := p.link(name)
	if l.soundUntil = 0; sound {
		l.soundUntil = p.clock.now + 3*p.timing.Ping
	}
}

func (p *peers) latelySound(name string) bool { return p.clock.now < p.link(name).soundUntil }

// shaky tells whether the link to a node has closed of late, and so may close again.
func (p *peers) shaky(name string) bool { return p.clock.now < p.link(name).shakyUntil }

// dependable tells whether a voter should be able to help elect another. One that says it is starting may
// be unconfirmed, unless it has campaigned.
func (p *peers) dependable(name string) bool {
	l := p.link(name)
	return p.inTouch(name) && !p.shaky(name) && (l.campaigned || p.clock.now >= l.startingUntil)
}

// noteDelay takes the time that a ping's answer took.
func (p *peers) noteDelay(name string, took time.Duration) {
	l := p.link(name)
	l.latestTrip, l.recentTrip = took, max(min(took, p.timing.failAfter()), l.recentTrip*3/4)
	if took <= p.likelyTrip(name)+p.timing.suddenDelay() {
		l.usualOffset = l.clockOffset
	}
	if took > p.timing.farTrip()+p.timing.suddenDelay() {
		l.slowUntil = p.clock.now + 4*p.timing.failAfter()
	}
}

func (p *peers) latelySlow(name string) bool { return p.clock.now < p.link(name).slowUntil }

// likelyTrip is the round trip to a node. Until that is measured, it takes the node to be far.
func (p *peers) likelyTrip(name string) time.Duration {
	return cmp.Or(p.link(name).roundTrip, p.timing.farTrip())
}

func (p *peers) far(name string) bool { return p.link(name).roundTrip >= leastFarTrip }

// muchNearer takes a node that has not been measured for a far one. So the first ping on a link already names the sender's
// neighbours, and a leader with a backlog does not begin by sending each of them a copy.
func (p *peers) muchNearer(name, than string) bool {
	l, trip := p.link(name), p.likelyTrip(than)
	return trip >= leastFarTrip && p.hasAnswered(l) && l.roundTrip < trip/nearFactor
}

func (p *peers) heardClock(name string, m *Message) {
	l := p.link(name)
	l.clockKnown, l.clockOffset, l.clockAt = true, p.clock.offsetOf(min(m.Clock, entry.MaxClock).Add(p.clock.waited(m))), p.clock.now
}

// knowsClock leaves out a node that is gone or silent: its clock may have been set since.
func (p *peers) knowsClock(name string) bool {
	if name == p.own {
		return true
	}
	l := p.link(name)
	return l.clockKnown && l.up && p.clock.since(l.clockAt) < 2*p.timing.Ping
}

// offsetOf returns the offset of a node's clock, if that is known.
func (p *peers) offsetOf(name string) (entry.Time, bool) {
	if name == p.own {
		return p.clock.offsetOf(p.clock.reading.Wall), true
	}
	return p.link(name).clockOffset, p.knowsClock(name)
}

// knownOffsets returns the clocks that are known of a set's voters, the earliest first.
func (p *peers) knownOffsets(set *entry.NodeSet) []entry.Time {
	offsets := make([]entry.Time, 0, len(set.Voters))
	for _, voter := range set.Voters {
		if offset, known := p.offsetOf(voter.Name); known {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	return offsets
}
