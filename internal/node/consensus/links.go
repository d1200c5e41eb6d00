package consensus

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// link is what a node knows of its connection to a peer, whatever the term.
type link struct {
	up         bool
	shakyUntil time.Duration // after it has closed
	release    governance.Release
	greetedAt  time.Duration

	// The round trip is the least of the latest samples: queues only ever add to the distance.
	samples       [8]time.Duration
	sampled       int
	roundTrip     time.Duration // 0 until measured
	answeredAt    time.Duration
	latestTrip    time.Duration
	recentTrip    time.Duration // the longest of the last few, fading
	usualOffset   entry.Time    // clockOffset at the last prompt answer; a slow way back lowers it
	slowBackSince time.Duration // since when answers have been slow on their way back; 0 if the last was not
	owesPong      bool
	owesSince     time.Duration // when the oldest unanswered ping left

	startingUntil time.Duration // until then, its word that it is starting holds
	logTime       entry.Time    // by its last pong; 0 if that did not say
	campaigned    bool          // on this connection
	lateUntil     time.Duration // until then, its word holds that its leader's messages come late

	// What it has said since this node last stood.
	sharedLog   uint64 // how much of this node's log it held at its vote or pre-vote; 0 if it gave neither
	clockKnown  bool
	clockOffset entry.Time
	clockAt     time.Duration // when that was read

	median   entry.Time // of the voters' clocks, by its last ping; 0 if that did not say
	medianAt time.Duration
}

func (c *Core) link(name string) *link {
	l := c.links[name]
	if l == nil {
		l = &link{}
		c.links[name] = l
	}
	return l
}

// LinkUp reports a new connection to a peer. Messages on the last one may have been lost.
func (c *Core) LinkUp(name string) {
	l := c.link(name)
	l.up, l.owesPong, l.campaigned = true, false, false
	c.election.askedAt = 0 // links come back a moment apart, and a campaign may need the last
	if c.pingAt = min(c.pingAt, c.clock.now+c.timing.Heartbeat); !c.standing.confirmed {
		c.pingAt = c.clock.now // the answers may end its wait
	}
	if c.leading != nil {
		if p := c.leading.byName[name]; p != nil {
			c.leading.relinked(p)
		}
	}
	if c.following != nil && c.following.leader == name {
		c.oweAck()
		c.reads.askAgain()
	}
}

// LinkDown reports a closed connection. When a process dies its connections close at once, so this
// starts an election long before silence would.
func (c *Core) LinkDown(now Now, name string) {
	c.clock.advance(now)
	l := c.link(name)
	l.up, l.shakyUntil = false, c.clock.now+c.shakyTime()
	c.loseLeader(name, "the connection closed")
}

func (c *Core) heardClock(name string, m *Message) {
	l := c.link(name)
	l.clockKnown, l.clockOffset, l.clockAt = true, c.clock.offsetOf(m.Clock.Add(c.clock.waited(m))), c.clock.now
}

// ping measures the links to the present and future voters, and reads their clocks. The leader measures every link.
func (c *Core) ping() {
	roster := c.log.Roster()
	if roster.Target != nil && roster.DecidedAt != c.pingedFor { // a transition waits for the answers
		c.pingAt, c.pingedFor = c.clock.now, roster.DecidedAt
	}
	if !c.clock.due(c.pingAt) {
		c.timeLeader()
		return
	}
	c.pingedAt, c.pingAt = c.clock.now, c.clock.now+c.timing.Ping
	c.measureReach()
	if c.standing.key == nil {
		return
	}
	for _, node := range roster.Directory().Nodes {
		if l := c.link(node.Name); node.Name != c.name && l.up && (c.leading != nil || isOrWillBeVoter(roster, node.Name)) {
			c.sendPing(node.Name, c.config.Nonce)
		}
	}
}

// sendPing leaves the nonce out if the answer is not to count for the distance.
func (c *Core) sendPing(name string, nonce entry.Nonce) {
	l := c.link(name)
	if !l.owesPong {
		l.owesPong, l.owesSince = true, c.clock.now
	}
	traits := Late.when(c.findsLeaderLate()) | Disputes.when(c.following != nil && c.following.dispute.lasts)
	c.send(name, &Message{
		Kind: KindPing, Near: c.nearToTell(name), Nonce: nonce, SentAt: c.clock.now, Traits: (Said | traits).when(traits != 0),
		Clock: c.clock.reading.Wall, Size: c.medianToTell(), Starting: c.starting(),
	})
}

func (c *Core) onPong(from string, m *Message) {
	l, sample := c.link(from), c.clock.since(m.SentAt)
	// A new leader would resign before so late an answer came, however steadily they come.
	if sample < c.timing.ElectionTimeout+l.roundTrip {
		l.owesPong = false
	}
	l.logTime = m.LogTime
	c.heardLog(from, m)
	c.considerForaging(from, m)
	c.heardClock(from, m)
	c.noteDelay(from, sample)
	c.compareClocks()
	// An answer that sat out a partition or a pause says nothing of the distance, and would stretch
	// every timer that allows for it.
	if sample -= c.clock.waited(m); sample < 0 || sample > c.timing.ElectionTimeout || m.Nonce == (entry.Nonce{}) {
		return
	}
	// The clock leaves out most of this node's own pause, so an answer that came during one seems too quick.
	// The peer may have moved SentAt past the pause.
	if c.clock.pausedAt > 0 && m.SentAt < c.clock.pausedAt+c.timing.ElectionTimeout {
		sample = max(sample, l.roundTrip)
	}
	if c.inSurge() && l.sampled > 0 {
		sample = min(sample, l.roundTrip)
	}
	l.samples[l.sampled%len(l.samples)] = max(sample, time.Microsecond)
	if l.sampled++; l.sampled == 1 {
		c.pingAt = min(c.pingAt, c.clock.now+c.timing.Heartbeat) // until the others hear who is near this node, it has no relay
	}
	l.roundTrip, l.answeredAt = slices.Min(l.samples[:min(l.sampled, len(l.samples))]), c.clock.now
	c.measureReach()
	c.heardStarting(from, m.Starting)
}

func (c *Core) onPing(from string, m *Message) {
	sentAt := m.SentAt
	if m.Nonce != (entry.Nonce{}) { // it measures the distance, to which this node's queue does not belong
		sentAt += c.clock.waited(m)
	}
	c.send(from, &Message{
		Kind: KindPong, Nonce: m.Nonce, SentAt: sentAt, Clock: c.clock.reading.Wall, Starting: c.starting(),
		LastTerm: c.log.Term(), Size: c.log.Size(), Sound: c.soundDisk(),
		Traits: (Said | Proved).when(!c.link(from).lacksMarks() && c.log.Roster().ProvesElections()), LogTime: c.log.Time(),
	})
	if m.SentAt < c.timing.ElectionTimeout {
		c.link(from).shakyUntil = 0 // it has only just started, so the connection was not at fault
	}
	c.heardClock(from, m)
	c.heardLate(from, m)
	if f := c.following; f != nil && m.Term == c.term {
		f.dispute.heard(from, m.Traits.has(Disputes), c.clock.now+2*c.timing.Ping)
	}
	c.link(from).median, c.link(from).medianAt = entry.Time(m.Size), c.clock.now
	c.compareClocks()
	if m.Starting { // that spares a start the round trip of its own ping
		c.heardStarting(from, true)
	}
	if from == c.leader() {
		c.probe()
	}
}

// hasAnswered tells whether a link is up, and a ping has lately come back over it.
func (c *Core) hasAnswered(l *link) bool {
	return l.up && l.sampled > 0 && c.clock.since(l.answeredAt) < 3*c.timing.Ping
}

// measureReach works out the round trip to the nearest majority, which is what a commit would cost
// if this node led. It is 0 while no majority answers.
func (c *Core) measureReach() {
	set := lastSet(c.log.Roster())
	trips := make([]time.Duration, 0, entry.MaxVoters)
	for _, voter := range set.Voters {
		if voter.Name == c.name {
			trips = append(trips, 0)
		} else if l := c.link(voter.Name); c.hasAnswered(l) {
			trips = append(trips, l.roundTrip)
		}
	}
	if c.reach = 0; len(trips) >= set.Majority() {
		slices.Sort(trips)
		c.reach = trips[set.Majority()-1]
	}
	c.span = 0
	for _, voter := range set.Voters {
		l := c.link(voter.Name)
		if c.span = max(c.span, l.roundTrip); l.sampled == 0 && voter.Name != c.name {
			c.span = 0
			return
		}
	}
}

// presentTrip is the round trip, allowing for a link that has just turned slow. Writes may wait for as long, and one
// answer can be late by any time, so it allows for no more than the bound on a write has room for.
func (c *Core) presentTrip(l *link) time.Duration {
	if l.slowBackSince > 0 {
		return min(l.latestTrip, c.failAfter())
	}
	return l.roundTrip
}

// longerBack is how much longer than usual the peer's last message was under way.
func (l *link) longerBack() time.Duration {
	return max(0, time.Duration(l.usualOffset-l.clockOffset)*time.Millisecond)
}
